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

## Problem and options

The trace in `pacing.md` gave the relay's two waits and the node's wakeup 1.7 to 3 ms per phase.

| Option | Why or why not |
|---|---|
| All nodes of a host in one process | Not built. A node could no longer be paused, killed or replaced alone. |
| The table itself in shared memory | Not built. It has Go pointers, and shared memory usually has no huge pages. |
| A copy of the table in the relay, fed by the nodes | Not built. A node that acknowledges a direct store would have to wait for its relay. |
| Only tags in shared memory | Not built. Reads would still wait for a node. |
| **A bounded copy of recent answers** (bf5e713) | A miss is the previous path, so no content of the mirror is needed for progress. |

The mirror of a dead process is not merely another replaced node. With the second form of R17, only two peers know the new
incarnation, so the old mirror and the other two could form a quorum. A lease would make safety depend on a clock, and a named file can
be removed. The relay therefore tests a lock, which costs one system call per frame, or 5% of its CPU time.

## Each change by itself

Settings changed every 2 s within one run, three or four times each. These are medians in ms, reads / writes. The fleets had 6 to 17
stolen cores and a median round trip of 2.5 to 4 ms with ten gateways.

| Change | Shape | Without | With |
|---|---|---|---|
| Mirror | 100 nodes on one machine | 11 / 24.5 | 4.5 / 16.2 |
| | Fleet, 10 gateways | 17 / 33.5 | 8.9 / 23 |
| Relays for flushes of 2 to 4 groups | 400 regions, 100 gateways | 21.5 / 44 | 17.4 / 40.5 |
| Queries to five members there (not kept: two other fleets gave 23 / 53 against 22.5 / 54, and 24 / 73 against 21.5 / 69) | The same | 17.4 / 40.5 | 14.8 / 37 |
| Hold of two intervals | The same, two fleets | 14.8 / 37, 25.5 / 73 | 11.8 / 32.5, 21.5 / 69 |
| | 100 gateways, three fleets | 19.4 / 44.5, 56 / 110, 25 / 53 | 16.6 / 41.5, 51 / 110, 22.5 / 53 |
| | 10 gateways, two fleets | 14.2 / 32.5, 10.2 / 25.5 | 13.8 / 33.5, 9.4 / 23.5 |
| Silence limit of 100 ms, not 10 | 100 gateways; two zones killed | 27 / 58; 16.6 / 42 | 22.5 / 53; 15.2 / 41.5 |

The first two rows overstate the gain: without answers, that build still maintained its mirrors, and the fleet's row includes the first
2 s of the run, in which mirrors fill. Against 25c1f7f on the same fleet (11.6 / 26.5), it is a quarter for reads.

## What failed

- A hold of twice the queue term (521d24f) is shorter than the interval, so it saved no packet. I removed it, and restored it as two
  intervals (9911e54) after a second fleet showed that gain again.
- I expected the hold to halve the round trip, because it halves the packets. The round trip fell by at most a quarter. Stolen time,
  not the packet rate, makes most of it.
- No gain with ten gateways: separate flush intervals for the relay's directions, cost factors of 2 and 6, queries to four members
  (11.4 / 25 against 9.9 / 23.5) or three (17.2 / 31), one source of values, and no commit pause.
- A cost factor of 8 in the relay saved 5.5 cores and added 2.5 ms to writes. The maximum of the two terms of the interval, in place of
  their sum, was within the noise.
- Without the gateway's poll delay, reads took about 1 ms less on two of three fleets, but single commands on two cores reached 8,000 to
  20,000 per second under 20 ms, against 15,000 to 24,000. It stays.
- With two zones killed, removing the queue term gave 18.6 / 49 against 15.2 / 41.5, and also removing the commit pause 19 / 49. Our waits
  are not what is left there. A call needs all six remaining machines, whose round trip has a p99 above 20 ms.
- The review found that the mirror of a failed store kept answering. Those answers were durable, but the member was not found to be down.

## Result

On the fourth fleet, with the silence limit still at 10 ms, and 5 to 8 stolen cores:

| Phase | This design | 25c1f7f | Ratio of the medians |
|---|---|---|---|
| Steady | 9.9 / 24.5, 10.2 / 24, 9 / 22 | 13.4 / 30.5, 10.8 / 25.5, 11.6 / 26 | 0.85 / 0.92 |
| Paused | 26.5 / 62, 16.4 / 44.5, 11 / 29 | 22.5 / 53, 22 / 52, 14.8 / 35 | 0.75 / 0.86 |
| Killed | 26.5 / 62, 17 / 46, 22 / 55 | 24 / 55, 21.5 / 51, 25.5 / 60 | 0.92 / 1.0 |
| Server cores | 44 | 31 | 1.42 |

Ten nodes of 25c1f7f at 1% of the load took 4.4 / 15.4 before those runs and 8.2 / 22.5 after them. Half of the released write latency
is therefore below what that release takes there almost without load. On the third fleet, the one worker whose reports I have
took 15.6 / 33 against 19.2 / 37.5. It also saw 3,000 Go clients collapse: each sends its writes singly and directly, which
would take millions of packets per second.

On one 32-core machine, 10 nodes took 3.0 to 3.8 ms per write against 6.9 to 7.2, with a p99 of 7.4 to 10 against 12. 20 nodes at the full
load, which use no relay, took 6.1–9.7 / 10.8–16.8 against 5.9–6.5 / 15–16.6, so their reads are slower than in 25c1f7f.

Saturated processors are a regression in general:

| Case | This design | 25c1f7f |
|---|---|---|
| `demo` on two cores, two runs | 5.9 / 11.2, 5.8 / 10.8 | 3.5 / 9.4, twice |
| 10 nodes at 50,000 operations per second on two cores, two runs | 8.8 / 15.6, 9.4 / 16.4 | 6.6 / 14.4, 4.5 / 10.6 |
| 200 nodes on 32 cores, failed operations of 10 million, one run | 5.3 million | 0.9 million |

My guess was the higher rate of syncs. It was wrong for the second row: the rates were equal, and `--commit-interval 4ms` gained nothing.
Four more suspects did not explain it either. These are the medians of three alternating runs of that case, in two series:

| Variant | First series | Second series |
|---|---|---|
| Unchanged | 10.6 / 18.6 | 11.6 / 19.6 |
| Cost factor 2 | 12.6 / 21 | |
| No queue term in the flush interval | 13 / 21 | |
| No run-queue signal for processors | | 12.6 / 23 |
| A raw `io_submit`, which F63 forbids | | 10.2 / 18 |
| 25c1f7f | 5.9 / 13.6 | 6.9 / 14.4 |

Shorter waits made it worse, so the removed alignment of flushes and longer intervals are next to try. With 200 nodes, the maintenance of
the mirrors may also matter: nodes used 12.9 cores against 8.6.

1,000 nodes on 100 machines took 22 / 57 on random names, with a p99 of 89 / 174 and no error. At 10 million operations per second,
1.1 million of 60 million failed. The hosts stole 64 cores, and the median round trip was 11.6 ms. That run was not profiled.

## What remains

A write takes about 14 ms more than a read: half an interval, a round trip of 3 ms, the relay's two waits, and a commit whose sync
takes 1.8 ms on average. Each is taken at the slowest of about 28 groups. Stores still wake 20 processes and sync 20 files per host.

## Question for 100 machines

Written before the run. Do 1,000 nodes carry 10 million operations per second in 2,000 regions, and 2 million on random names, without
errors, and at what cost per operation? Twenty machines have neither the cores nor the network for five times the load.
