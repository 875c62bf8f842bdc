# The store phase on a fleet

## First question for a fleet

Written before the run. With the mirror, a write takes 14 ms more than a read (`mirror.md`), and no single shorter wait helped.
Which hop has those milliseconds, and which resource returns the time that a shorter wait saves: the disk, the bytes, the packets or
the processes? Each run removes one of them. One machine has neither the network nor a disk per 20 nodes, and twenty are the fewest
that carry the load.

## Second question for a fleet

Written before the run. Relays waited longer in the run queue than they ran, on machines that were 45% idle. Do scheduling classes or
CPU affinity remove that wait? And where do 100 gateways, regions and 3,000 Go clients spend their time? Their packets need the
same twenty machines.

## Third question for a fleet

Written before the run. With 100 gateways, a third of the calls met a hedge, and up to 54,000 frames per second bypassed the relays.
3,000 Go clients ran out of descriptors. Do routes that prefer the relay, and queries to late members too, remove that, also through
faults? One machine has no late hosts.

## Fourth question for a fleet

Written before the run. With 100 gateways, direct probes of two paused zones doubled the packets, and writes took a second. Do probes
per host end that? Does a flush at the end of the previous queries shorten writes, and how many Go clients can that network carry?

## Fifth question for a fleet

Written before the run. How does the result compare with 25c1f7f, alternately and through all faults, and does a wait that lasts until
the first reply let 1,000 and 3,000 Go clients through? One machine saturates at three quarters of this load.

## Sixth question for a fleet

Written before the run. With two zones down, the busiest host sets the latency, and writes were no faster than in 25c1f7f. Does a
relay that backs off further help there? The same fleet repeats the Go clients, whose relays were discovered but not probed.

## Question for 100 machines

Written before the run. 1,000 nodes failed 1.8% of 10 million operations per second, and that run was not profiled (`mirror.md`). Were
the direct frames the cause there too, and what does the profile show now? Twenty machines cannot carry five times the load.

## Last question for a fleet

Written before the run. What are the final figures on 200 nodes, and how long does `replace --host` take under the full load, which
one machine cannot carry? The previous fleets were all too noisy for the acceptance test.

## Method

4a6a076 has the instrument, which switches settings every 2 s of one run. Figures are medians in ms, reads / writes, from 4 to 8 s per
setting. The first setting of a run also has its first seconds, and tends to be about 1 ms slower. The fleets had 7 to 23 stolen
cores of 140, very unevenly: 0 to 3.7 per machine.

## Where a write spends 29.5 ms

This is the first fleet, before the changes, with 12 stolen cores and a round trip of 3.9 ms. 25c1f7f took 31 and 36.5 there.

| Stage | ms |
|---|---|
| Generator and gateway, outside the coordinator | 3.7 |
| Wait for the first flush | 1.4 |
| Query of one group; of the call's slowest group | 5.1; 7.9 |
| Store of one group: the network, 3.5 in the relay's cycle, and 1.9 in the node with a sync of 1.1 | 11.4 |
| The next flush, and the store of the slowest group | 17.7 |

| Removed | Best setting | Store phase |
|---|---|---|
| Nothing | 11.8 / 29.5 | 17.7 |
| The disk (tmpfs) | 11.6 / 24 | 12.2 |
| Bytes (16-byte values) | 12.4 / 28.5 | 15.6 |
| Four fifths of the load | 9.6 / 24.5 | 14.7 |
| The relay, and 19 of 20 nodes per host (19 stolen cores) | 15.8 / 25 | 9.5 |

I expected one resource to stand out. None does: the quorum waits for hosts that lose a core or more to other tenants. There a
store took 4.5 to 5.7 ms in the node, against 0.6 on the host without steal. A log per host in the relay could at best reach the
last row's store phase, or about 0.65 of the released write latency. It was not built: a node's directory would no longer hold all that it
acknowledged, which breaks a rollback after a crash.

## Each change by itself

| Change | Shape | Without | With |
|---|---|---|---|
| A sequence per mirror entry, with the mirror's fill (`restarts.md`) | Forwarded queries per second, two fleets | 4,000 to 20,000 | Under 100 |
| Only a request without a quorum bypasses its relay | Direct frames per second, 100 gateways, two fleets | 3,400 to 54,000 | 200 to 3,300 |
| Queries to late members too | 10; 100 gateways | 17.8 / 46.5; 31 / 72 | 16.8 / 45; 30.5 / 70 |
| | Hedges per second, 100 gateways | 3,500 | 200 |
| Three sources of values | 10 gateways; regions | 16.8 / 45; 20.5 / 58 | 15 / 42.5; 19.6 / 56 |
| Queries to all members for few groups too | Regions | 23.5 / 65 | 20.5 / 58 |
| One direct probe per silent host | 100 gateways, paused, two fleets | 110 / 1,080, with errors | 36 / 106 |
| The last reply ends the wait for a queue | Regions, two fleets | 19.6 / 56; 15.4 / 45.5 | 17.8 / 48; 15 / 40.5 |
| | 100 gateways | 18.6 / 53 | 19 / 51 |
| A relay counts flushes of up to 4 ms | Killed; steady | 27 / 72; 12.4 / 35.5 | 23.5 / 66; 12.4 / 36.5 |
| The run queue adds no third processor | 20 nodes on 32 cores | 13 / 19.4 | 11 / 15.8 |
| Cost factor 2 | 10 nodes at 120,000 per second on two cores | 6.3 / 10.8 | 5.1 / 8 |
| Then direct stores at factor 6 | The same; 25c1f7f took 3.5 / 7.7 | 5.1 / 8 | 3.5 / 7 |
| Blocked callers are detected from an interval of 50 us, not 250 | Gets per second of 16 callers; 25c1f7f did 55,000 | 41,000 | 93,000 |

The prefetching of mirror entries in a merge was not measured alone. Their cache misses had been 17% of a node's profile.

The two rows for two cores explain the regression of `mirror.md`. 25c1f7f flushed queries often and committed rarely. One interval for both
was too long for queries and too short for stores, and I had varied only one of them at a time.

## What failed

- CPU affinity and scheduling classes, against 12.4 / 33.5: three cores without nodes 12.8 / 34, pinned nodes 12.4 / 33, both with a pinned relay
  13.6 / 38.5, `SCHED_IDLE` 13.2 / 43.5, and `SCHED_BATCH` with short slices for the others 12.4 / 33.
- Spacing stores in a cluster with relays: 15 / 42.5 against 14.8 / 40. The relay already collects them.
- A commit pause in proportion to the mean sync: 11.4 / 19 against 10.4 / 15.6 on 20 nodes.
- A wait of up to 155 ms for a flush's first reply (2c8b03f). With 500 Go clients it was within the noise, and 1,000 failed operations
  with it too. The review showed that one group without a quorum could then delay all others.
- The "93 cores" of the fault `roll` were an error in my own merging of the reports, whose phases have different lengths. It is 22.

## Go clients and 1,000 nodes

A flush costs five packets in each direction, and those machines pass about 20,000 per second. 300 clients work (21 / 51). 500 needed 14 s
to find their relays and then took 27 / 72. With 1,000, a third of the CPU time was in TLS handshakes, and with 3,000 three quarters of the
nodes'. Routes that prefer the relay ended the exhaustion of descriptors, but not that collapse at a simultaneous start. 3,000 clients would
need flush intervals of 75 ms on this network even afterward.

1,000 nodes at 10 million operations per second took 27 / 87 at 18.9 us per operation, against 99 / 1,420 at 27 on another fleet before. The
profiles are flat, with 29 to 42% in system calls. The only failures, 0.25%, were on the three workers that lost 2.6 or more of their six cores.
Workers without steal took 14 to 20 / 44 to 74.

## Question for one more fleet

Written before the run. The fleet for the final figures had 13 to 23 stolen cores, two of its workers fell behind with both releases, and I lost
the duration of `replace --host`. Does a quieter fleet pass the acceptance test, and how long does that command take?

That fleet also repeated the simulator's seeds and the check of the promises after the last fix (`reclamation.md`).

## Result

These are medians of three alternating runs, with 25c1f7f in parentheses. The first fleet predates the relay's longer flushes.

| Stolen cores | Steady | Paused | Killed |
|---|---|---|---|
| 7 to 14 | 12.6 / 31.5 (17.4 / 34.5) | 19.6 / 54 (25 / 55) | 16.6 / 43.5 (16.4 / 37) |
| 10 to 23 | 15 / 40 (21 / 45) | 56 / 92 (430 / 112) | 21 / 56 (840 / 59) |
| 13 to 23 | 13.8 / 37.5 (18.2 / 39) | 76 / 90 (108 / 81) | 32.5 / 78 (570 / 99) |

Reads gained a quarter, and writes at most a tenth. Ten released nodes at 1% of the load took 18 to 28.5 ms per write on those fleets, which is
already about half of the released latency or more. No fleet was quiet enough for the acceptance test. Its seven faults failed no operation on
the first and the last.
