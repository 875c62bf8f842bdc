# One commit cycle per host

## Problem

In release 0.4.0 the relay woke each node through its socket for every flush, and each node answered through another. At the main job's load that was
125,000 wakeups per second, and each node handled about 6,000 store frames per second with one or two records each
(`host-data-path-time.md`). A shared log also needs one instant at which all nodes of a host have staged their batches.

Figures are p50 / p99 in ms. "Xeon" and "EPYC" are two virtual machines with 32 cores and one disk; the EPYC is slower for this load.

## Decisions

**A host frame only compresses ordinary frames.** Each of its sections stands for the request that a member would have got by itself, and any reply that is not the
expected one is an ordinary reply. Nodes did not change, R9, R14 and R15 needed no new case, and the fallback to 0.4.0 or to a direct connection is the expansion.
The alternative was the prototype's format, in which each entry names its node. It has no place for a stamp or a refusal.

**The relay merges the stores for one node.** A node gets one request per cycle instead of about 20. The relay has to validate each part, because a truncated one would
swallow the next, and it stops merging near a limit, where one sender's growth would fail another's overwrites. A batched handler in the node would have
needed a second implementation of the store's checks. Its gain was not measured apart from the rings.

**One pipe per node, not one eventfd per host.** The prototype wakes 40 nodes with one write. That saves nothing, because the cost is the 11 µs in which the kernel wakes
each idle processor. Two runs of 600 steps each, on the Xeon:

| Wakeup of 40 processes | Duration of the writes | All awake, p50 | CPU time of the 40 per step |
|---|---|---|---|
| One shared eventfd | 447, 491 µs | 475, 520 µs | 789, 808 µs |
| An eventfd each | 459, 475 µs | 487, 498 µs | 725, 775 µs |
| A pipe each | 449, 417 µs | 488, 456 µs | 821, 788 µs |
| Only one has work: shared eventfd | 364 µs | 382 µs | 775 µs |
| Only one has work: a pipe each | 8 µs | 26 µs | |

A pipe can also be opened by name, like the rings, so the socket's handshake stayed that of 0.4.0.

**A ring is a stream of bytes** that returns to its first byte whenever it is empty. Frames of any size then keep their order, which barriers need, and a ring of 1 MiB
keeps only the pages of its largest step resident.

**Queries do not wait for the cycle.** A step between two cycles serves them, or a stalled disk would stall the reads that a mirror cannot answer.

## Each change's gain

| Change | Machine and runs | Before | After |
|---|---|---|---|
| Rings, steps and merged stores, with neither host sets nor a log (8f84bcf) | EPYC, medians of three alternating runs | Reads 16 / 72, writes 75 / 158; cores of nodes 7.5, relays 5.8 | 13 / 70, 70 / 142; 6.4, 7.1 |
| Dropping requests that waited over 500 ms for a paused host, with a random phase of the periodic tasks after a pause (f54c8ca) | Xeon, one run each; p99 of reads and writes in the 5 s after the pause | 24, 61 | 14, 37 |
| Interval of twice a step's duration instead of three times (9c8a35e) | EPYC, three alternating runs; write p50; cores of nodes | 40, 21, 22; 4.3 | 24, 18, 16; 5.4 |
| No hold of replies to queries | Xeon, 50 nodes with values of 16 KiB, one and two runs | Reads 69 / 120 | 3.9 / 11 and 5.4 / 19; 0.4.0 has 5.2 / 12 |

By itself the cycle moves a core from the nodes to the relays and gains little, because each node still syncs its own files. It is what makes the log possible.

## What failed

- **I expected a lower priority of the nodes to end the stall after a pause.** With nice values of 10 and 15, and time slices of 0.1 ms, p99 after the pause stayed at 90 to 117 ms
  on the EPYC, against 93 to 132 in most runs without. On the Xeon it helped reads (24 to 12) and not writes (61 to 56). The disk is saturated too: 800 to 1,000 MB/s for 120 ms.
- **Short time slices alone** halved the nodes' time in run queues and changed no latency.
- **No pacing of steps** (a factor of 1 or 0) shortened the commit from 7.3 to 4.2 ms on the EPYC, but the 1.4 further cores raised read p99 from 14 to 20.
- **Queries to three hosts** saved 1.6 relay cores and 3 ms of write p50 on the EPYC, and then had a p99 of 215 ms when two hosts paused. The hedges of a host set would have to be
  fixed first.
- **Counting bytes in the flush gain** was my first guess for the slow values of 16 KiB. It changed 69 ms to 56. The cause was the hold: a mirror now answers the writes' queries for such
  values, which started a hold, which delayed the nodes' answers to the reads, which the coordinator took for a queue.
- **Closing the descriptors of mapped regions** was missing. An independent tester, a model, stopped a relay with 24 nodes and a limit of 128.

## What remains

- **The first 100 ms after a pause.** A profile of that window has 630 ms of CPU time in the 80 resumed nodes and 400 in the others, and no single cause: commits to their own
  segments (107), samples of repair that peers had started during the pause (100 at both ends), TLS handshakes (55) and garbage collection (60).
- **A step waits for the slowest of 40 wakeups.** It takes 2.1 ms on the EPYC, where the nodes compute for 0.12 ms each. Writing the 40 pipes from one thread takes 0.45 ms of that.
- **A gateway with `GOMAXPROCS=1`** had reads of 3.9 / 11 and writes of 14 / 26 on the EPYC, against 6.1 / 22 and 22 / 40 with the default, in three alternating runs. In one run with 1 to 5 stolen cores it fell
  behind instead.
