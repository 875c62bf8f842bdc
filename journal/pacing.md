# Pacing by queueing

## First question for a fleet

Written before the run. On one 32-core machine with 4.7 stolen cores, 200 nodes saturate the processors and the disk, so every
setting took 26 ms or more for the median read, and the trace shows only those two queues. That machine cannot say where a write
spends its time when each 20 nodes have their own cores and disk and a real network separates them, or what each wait saves
there. The smallest fleet that carries the load has ten node machines and ten workers (`fleet.md`).

## Second question for a fleet

Written before the run. The first trace showed that the fleet's network is itself a queue, which one machine does not have. Does
the new flush policy find a good interval there with 10 and with 100 gateways, and what does the immediate write-back gain while
two zones are paused? The same twenty machines are needed for the same bytes.

## Third question for a fleet

Written before the run. How does the result compare with 25c1f7f on the same twenty machines, alternately, with faults, with 100
gateways and with regions? One machine saturates before it can show that.

## The trace

b877d93 records each hop and switches settings every 2 s of one run, so that all settings meet the same neighbors. These are
medians in ms on the first fleet (200 nodes, 10 gateways, 2 million operations per second, 5 stolen cores), 6 s per setting.

| Hop | 25c1f7f's rules | Cost factor 3, no commit pause |
|---|---|---|
| Generator and gateway, outside the coordinator (the remainder) | 2.6 | 3.2 |
| Wait for the first flush | 1.2 | 0.6 |
| Query of the slowest group | 5.7 | 7.2 |
| Next flush, and store at the slowest group | 11.6 | 9.1 |
| **Write** | **21.0** | **20.1** |
| One query: wait in the relay, node, wait for the reply's flush | 1.8, 0.3, 0.9 | 0.9, 0.3, 0.5 |
| One query: the network (the remainder) | 2.3 | 4.2 |
| One store in the node, and its sync | 2.9, 0.7 | 1.0, 0.7 |
| Server cores | 31 | 42 |

My wrong guess was that removing our waits would remove their milliseconds. The fleet's network is a single-threaded tunnel per
machine, about 60% busy. Shorter intervals send more packets, and the time moves into that queue.

Each change by itself, from 25c1f7f's rules with immediate gateway polls and no early bypass (read / write p50, 9.6 / 23.0, 31 cores):

| Change | p50 | Cores |
|---|---|---|
| No commit pause | 10.2 / 20.5 | 34 |
| Relay flushes requests at 3 times their cost, not 8 | 9.2 / 21.5 | 35 |
| The same for replies | 10.7 / 24.8 | 32 |
| Gateway interval 1.6 ms, or 4 ms, not 2.6 | 10.2 / 23.5, 10.4 / 24.0 | 33, 29 |
| Queries to four members, or one source of values | 11.1 / 24.2, 11.6 / 24.0 | 30, 31 |
| Four processors for gateways and relays | 9.5 / 22.8 | 34 |

From the second column of the trace (10.6 / 20.1): without the reply hold 11.1 / 20.5, which is within the noise, so it is removed.
Queries to three members gave 16.0 / 27.0. A gateway cost factor of 1.5 without a queue signal gave 14.2 / 27.5. Without the early
bypass of a late relay it was 10.2 / 19.2, and 900 direct frames per second fell to none.

With ten nodes at 40,000 operations per second on one machine, the commit pause was most of a write: 7.9 ms fell to 3.0, and p99
from 14 to 7.3 (4 s each, with the instrument's build).

## What failed

- Without a tolerance, an idle disk showed a standing delay of 0.2 ms, and the pause stayed at 1.5 ms.
- A gain of `sqrt(spacing / 12 us)` made ten gateways wait 6 ms on a fleet with 22 stolen cores: 15.8 / 28.8, against 14.7 / 27.0 with
  no gain. With 100 gateways, no gain collapsed (a query took 70 ms, against 10). Hence the linear gain.
- 1ac0d39 (cost factor 3, square root, averaged delay) had worse medians than 25c1f7f with 26 stolen cores: 19 / 36.5 against
  15.4 / 33.5, in one pair. Both failed operations there, and the reference's p99 was 52 ms.
- In the queueing model with 100 senders, the longest delay was 31 ms with the raw estimate, 51 with an average, and 20 with a
  slow decay. It still oscillates, so its test bounds only the mean.
- Never bypassing a late relay stalled calls for 430 ms in `TestFailedRelayIsNotAFailedMember`.
- Without the coordinator's closed-loop detector, 4 to 64 blocking callers lost 25 to 45% of their Gets (three alternating runs
  on a shared machine), so it stays.
- With a cost factor of 2 (31a8d4a), three alternating fleet runs gave 10.2 / 20.0 at 40 cores, against 8.9 / 20.5 at 24 for 25c1f7f.
  The packets cost more than the waits saved, so the factor is 4. That build took 11 / 21 with 30 gateways, and 15.4 / 29.5 with 100,
  where 25c1f7f took 19.2 / 38.5 and failed 620,000 operations.
- 400 regions with 100 gateways took 16.8 / 33 and failed 38,000 operations. Their relays were idle: a flush for few groups goes to
  each member directly, which doubled the network's round trip. They were not rebalanced either.
- Without wake chains and their prefetching, the peak of blocking calls fell from 235,000 to 138,000 per second (three runs), so
  the chains stay. Their gain without the prefetching was not measured. Disabling the coordinator's prefetching changed the CPU time
  through the gateway from 2.35–2.78 to 2.96–3.35 us, so it stays.

## Result

With a factor of 4, three runs took 9.6 / 18.8 at 32 cores, against 8.9 / 20.1 at 25 for the two runs of 25c1f7f that produced a
report. With two zones paused it was 14 / 28.5, against 10.4 / 25.5 and 15.8 / 38.5. That is no clear gain. 100 gateways took
20.5 / 38, which is worse than with a factor of 2, so one factor does not suit both. 1,000 nodes were not run, because the result on
200 already misses.

## Not shown

The immediate write-back showed no gain in its one noisy run: without a commit pause, under 0.5% of calls need a second query.
Removing alignment and commit turns was tried only on a saturated machine, where reads took 31 ms without and 26.5 to 28.5 with
them, and writes failed in all cases. The removals of `loadGauge`, the store's closed-loop detector, the slow start of recovery,
`indexPool`, the spin lock and the TLS prefetching were not measured by themselves, nor was the run-queue signal for processors.

## The next design

The relay's two waits and the node's wakeup take 1.7 to 3 ms per phase, and split the replies to one request over several packets.
A relay that answers queries from shared memory removes both (`mirror.md`).
