# The relay answers queries from shared memory

## First question for a fleet

Written before the run. With 100 nodes on one 32-core machine, the mirror took the median read from 11 to 4.5 ms. That
machine has no network and one disk. On the fleet, the packets were the queue (`pacing.md`), and an answer that leaves
at once no longer shares a packet with the acknowledgements of stores. Does the gain survive there, and which flush
rules suit it with 10 gateways, with 100, and with regions? Twenty machines are the fewest that carry those bytes.

## Second question for a fleet

Written before the run. On the first fleet, fewer packets with acknowledgements helped wherever the network had a queue.
If they wait for the answers to the coordinator's next flush, a connection needs two packets per flush. Does that
shorten the queue by more than the wait? One machine has no such queue.

## Third question for a fleet

Written before the run. How does the final build compare with 25c1f7f, alternately and through the faults, and what do 30 and 100
gateways, regions and 3,000 Go clients cost? One machine saturates at half of this load.

That fleet was too noisy (the reference's write p99 was 37 and 52 ms), and I lost the reports of nine of its ten workers, so a fourth
fleet got the same question.

## Fourth question for a fleet

Written before the run. With two zones killed, the medians were 17 to 26 / 46 to 62 ms at a round trip of 2.5 ms. Every remaining
member is then needed. Is that our own waiting: the relay's 10 ms limit on silence, the hold, the queue term or the commit pause?
The noise of separate machines is part of the question.
