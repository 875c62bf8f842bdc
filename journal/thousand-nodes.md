# 1,000 nodes on one machine, and the highest rate of 200

## Problem

Two goals concern saturation on one machine. 1,000 nodes should carry the main job's load with a p99 under 100 ms. On an EPYC, their gateways had started with a backlog and never drained it
(`fleet-packets.md`). And 200 nodes should carry as much as possible with a p99 under 20 ms.

```sh
quoreg bench acceptance --nodes 1000 --writers 2000 --faults pause --duration 6s --fault-duration 5s
quoreg bench acceptance --writers 2000 --faults none --duration 5s --rate 3.4e6
```

## Method

The machine is a virtual one with 32 cores of a Xeon (model 207) and one disk. No time was counted as stolen, but its speed drifted by a third within minutes: the generator took 2.6 to 3.8 cores for the
main job. That exceeds most changes, so the comparisons below have two builds as the gateways of *one* run, or switch a setting every 3 s within a run. Other jobs overlapped the runs that say so.
Times are p50 / p99 in ms. The commit "Add switches for experiments at saturation" has most of the switches, and the next one removes them.

## Where the time of 1,000 nodes goes

One run of d99606ef with profiles, and the second of the final runs. Neither failed an operation.

| Steady phase | Total | Input | Batching | Query | Store | Of which commit | Reply |
|---|---|---|---|---|---|---|---|
| Reads, before | **5.8 / 290** | 0.8 / 10 | 1.4 / 35 | 2.6 / 28 | 0 / 0 | | 0.7 / 10 |
| Writes, before | **37 / 114** | 0.7 / 10 | 1.4 / 164 | 1.9 / 16 | 32 / 60 | 16 / 20 | 0.6 / 8.7 |
| Reads, after | **5.2 / 16** | 0.6 / 3.4 | 1.4 / 5.2 | 1.8 / 9.2 | 0 / 0 | | 0.6 / 2.7 |
| Writes, after | **36 / 51** | 0.6 / 3.5 | 1.4 / 5.2 | 1.7 / 8.0 | 31 / 41 | 16 / 20 | 0.4 / 2.6 |
| Writes in the phase after the pause | **36 / 118** | 0.6 / 9.2 | 1.4 / 6.2 | 1.7 / 23 | 31 / 91 | 16 / 78 | 0.4 / 6.7 |

| Steady phase | User and kernel cores, before | After | Threads in run queues | Wakeups per second |
|---|---|---|---|---|
| 1,000 nodes | 6.1, 1.8 | 6.0, 1.9 | 28, behind each other | 102,000 |
| 5 relays | 3.8, 1.2 | 3.7, 1.2 | 0.4 | 13,000 |
| 8 gateways | 4.9, 1.6 | 4.2, 1.4 | 0.4 | 8,000 |
| Generator | 2.0, 1.5 | 1.9, 1.4 | 0.3 | 18,000 |

| Resource | Limit | How it is counted | Measured |
|---|---|---|---|
| Disk | 360 MB/s | As for 200 nodes (`host-data-path-time.md`) | 400 MB/s, half of the time busy |
| A store | 26 ms | 1.5 cycles of 15 ms and a step of 3.6 ms. The cycle wakes a host's 200 nodes as often in total as it does 40. | 30 to 34 ms |
| Reads, writes | 6.4 / 37, 28 / 66 | The prototype, in an earlier measurement | See the final runs |

- **The machine computes, and a write waits for the cycle.** About 22 cores are busy. A shorter cycle would shorten writes, but the nodes already take twice the cores of 200 for as many wakeups.
- **Before, the last requests were those of the first second.** It still had the backlog of the load's start, 3 s earlier.
- **Now they are those of the second after the pause.** The nodes then take 8 to 11 cores instead of 6. The difference is spread out: handshakes 0.4, the test's own scrape of the nodes, just before the pause ends, 0.5, commits to
  the nodes' segments 0.3, repair 0.3. Five hosts need 35 CPUs for packing, so the resumed nodes share those of the healthy ones.
- **During the pause, the slowest reads write back,** and so wait for a cycle too.

## Changes

### Small pages for small mirrors

The first reads after the preload make every node fill its mirror. With 10,000 records that needs about 2 MB, for which it took two huge pages. I suspected handshakes and forwarded queries. But in a profile of 125
such nodes on five cores, 60% of the nodes' time in that stall was the kernel's clearing of those pages, which takes this virtual machine about 5 ms each. A bank below 4 MiB now keeps small pages.

| Read p99 in each second from the start of the load | Huge pages | Small pages |
|---|---|---|
| 125 nodes, two alternating runs each | 630, 198, 26 and 640, 170, 27 | 255, 21, 21 and 176, 22, 33 |
| 1,000 nodes | 1,200, and a backlog for over 7 s, in a run beside other jobs and a profiler | 395, 205, 29 and 390, 114, 16 and 355, 152, 16 |

Only the first row isolates the change, because the builds of the second also differ in fair sharing and in the gateway's threads.

Larger mirrors keep their huge pages. In one run of the main job, converting them took the nodes from 3.7 to 3.3 cores and the relays from 5.4 to 5.0. The conversion itself took 14 s of CPU time.

### One goroutine for a released reactor

A dispatcher that gave up its reactor started one goroutine for the node sockets and one for the event loop. One now does both, which also deleted the task's own signal. In one run at 3.5 million operations per second,
with two gateways per row that were kept separate:

| Goroutines of the reactor | The dispatcher shares iterations | Cores per gateway | Mean stages of a read, and of a store |
|---|---|---|---|
| Two | Yes | 1.13 | 3.8, 10.0 |
| Two | No | 1.08 | 3.9, 9.9 |
| **One** | **Yes** | 1.04 | 3.9, 9.7 |
| One | No | 1.03 | 4.0, 9.6 |

Values of 1 MiB on five cores had the same medians in three alternating runs, and write p99s of 11, 10 and 13 against 11. Two earlier runs, with the next change too, had 16 and 20 against 11 and 10.

### The second thread before saturation

The dispatcher kept the reactor up to 98% utilization. Its iterations take 0.15 ms at 63%, 0.5 ms at 80% and 0.9 ms at 90%, and a write waits for about five. It now releases the reactor from 85%.

| Million operations/s, four gateways each in one run | Cores per gateway: before; after | Mean stages of a read | Those plus the mean store |
|---|---|---|---|
| 2 | 0.69; 0.69 | 1.8; 1.7 | 9.5; 9.3 |
| 3 | 0.82; 0.85 | 3.9; 3.9 | 14.3; 14.2 |
| 3.4 | 0.88; 1.11 | 5.7; 4.4 | 18.4; 15.9 |
| 3.8 | 0.94; 1.12 | 7.4; 5.6 | 22.8; 19.5 |

Those cores are taken from the other processes, so I also switched all gateways between one thread and this rule six times, at 3.6 and 3.8 million, beside other jobs. The median write p99 of each 3 s went from 43 to 39, 66 to 42,
30 to 29, 36 to 36, 58 to 28 and 45 to 42. The gain is small, and **it does not raise the highest rate under 20 ms**, because one thread still suffices there.

The first version ignored the length of the iterations. 64 blocking callers keep the dispatcher 85% busy with iterations of 0.12 ms, and then completed 45,000 and 51,000 operations per second instead of 60,000 and 56,000.
An early release therefore needs iterations of 0.5 ms.

### A longer flush interval for a busy gateway of many groups

A flush to 200 groups costs over 1 ms, which was also the most that a busy gateway added to its interval. That bound is now at least twice the cost of the sections. The main job does not reach it.

| 1,000 nodes, four gateways each in one run | Cores per gateway: before; after | Mean stages of a read |
|---|---|---|
| 2 million operations/s | 0.77; 0.74 | 4.3; 5.3 |
| 2.6 million | 0.84; 0.80 | 6.9; 8.2 |

That trades 1 ms of a read for 4% of the gateways' time, and with it a reserve for slower machines. The run completed 2.6 million per second at 8 / 24 and 41 / 58.

### Fair sharing

`thousand-node-fleet.md` describes why a single user's small requests are no longer restricted. One run offered 5 million operations per second to 200 nodes, through two gateways of each build. These are thousands
completed per gateway in four successive periods:

| Build | | | | |
|---|---|---|---|---|
| Restricted to one window | 211 | 324 | 373 | 492 |
| To four windows (1bca09c) | 416 | 570 | 603 | 578 |
| **Not restricted** | 492 | 574 | 565 | 570 |
| **That, with the changes above** | 454 | 552 | 583 | 593 |

Both fixes thus remove the loss. A restricted gateway loses more here than it would among equals, because the others fill the common queues. On this machine `roll` does not saturate the gateways, so it cannot show what
caused that fault's tail on the EPYC. One run each had a write p99 of 59 before, beside other jobs, and 22 after.

## What failed

| Attempt | Result |
|---|---|
| Prefetching the groups, members and sections of each batch and reply | 10% slower in `BenchmarkHostSet`, and equal within a run of 1,000 nodes: 0.722 against 0.721 cores. The commit "Prefetch the state of groups" has it, and the next one reverts it. The benchmark's cold case had evicted nothing, because it read unwritten memory. |
| Counting the sections beyond the bound of 1 ms on a flush's cost, at any utilization | 9% fewer cores in the gateways for 2.1 ms more per read. The busy wait applies only where that is needed. |
| 12 gateways | Write p99 25 to 57 at 4 million, and 27 to 35 at 3.5 million. Each gateway had time, but the relays' cycle grew to 5 ms. |
| Nodes that preempt, with slices of 0.1 ms | At 3.6 million, half as many late steps, and longer queries. Write p99 26 to 32, apart from one stall of 300, against 22 to 26. |
| Two or three CPUs for a host's nodes, or all of them | Write p99 25 to 44 |
| Keeping all other processes off the nodes' 15 CPUs | Write p99 80: the remaining 17 are too few. |
| A step's deadline at 0.3 or 0.9 of the cycle, instead of 0.5 | 59% or 2% of the steps were late instead of 25%, and stores took 11.2 or 11.3 ms instead of 9.8 to 10.5. |
| Short slices for the relays; stores in every flush; a cycle of one step's duration | Within the drift |

## The highest rate

Each cell is one run of 5 s, with the p99 of reads and writes.

| Million operations/s | d99606ef | Without the restriction, and with small pages | With all changes |
|---|---|---|---|
| 3.0 | 6.5, 19; 5.6, 16 | | 6.7, 18 |
| 3.2 | | | 8.5, **21** |
| 3.4 | | 8.9, **22**; 7.2, 19 | 7.0, 19; 7.4, 19; **30, 46** |
| 3.8 | **240, 53** | **335, 63** | **770, 69; 660, 69**; and **770, 1,920** beside other jobs |
| 4.0 | **1,760, 275** | | |

The limit is thus 3.0 to 3.4 million, depending on the machine's speed: at 3.4 million, the runs passed when the generator took 4.1 to 4.3 cores, and failed when it took 4.6 and 5.1. The run at 3.2 million met a slow period too.
These runs show no gain in that limit.

At 3.8 million, the 3 s of warm-up do not drain the backlog of the start. The seconds after it had a write p99 of 22 to 41, so that rate would miss the goal anyway. The most that the machine completes is 4.4 to 4.7 million.

## Final runs of 1,000 nodes

Each completed all 32 million operations without a failure or a wrong answer. The first row is the run before the changes.

| Build | Steady reads, writes | 2 of 5 paused | Afterward | Steady server cores |
|---|---|---|---|---|
| d99606ef | 5.8 / **290**, 37 / **114** | 3.8 / 40, 38 / 54 | 4.6 / 44, 36 / 84 | 19.5 |
| 18453ecd, beside other jobs | 7.5 / 36, 40 / 83 | 4.6 / 42, 40 / 56 | 5.7 / 36, 37 / 82 | 18.9 |
| 14f3eb00 | 5.2 / 16, 36 / 51 | 4.0 / 41, 39 / 56 | 5.5 / 70, 36 / **118** | 18.3 |
| 01615b57 | 4.8 / 14, 36 / 49 | 3.9 / 40, 38 / 51 | 5.5 / 21, 36 / 57 | 18.0 |
| 01615b57 | 3.8 / 8.6, 33 / 40 | 3.6 / 39, 38 / 51 | 5.3 / 48, 36 / 94 | 16.5 |

Three of the four later runs meet the goal in every phase. The median write is 5 to 12 ms above the prototype's. No run was repeated on the EPYC.

## What stands in the way

- **The second after the pause of 1,000 nodes** has a write p99 of 83 to 148 ms, which can take that phase above 100. No single item of its profile is large. In one run with four pauses of 4 s and no scrape, that second
  had 73 and 106, and 90 and 57 with each host fixed to six CPUs of its own. That shows no clear gain.
- **Every stage slows down together.** From 2 to 3.6 million operations per second, a relay's step goes from 0.9 to 1.5 ms and its commit from 1.1 to 1.8, a quarter of the steps end at their deadline, and a query takes 1.5 ms instead
  of 0.7. The processes then use 23 of 32 CPUs, of which the generator has 5. No placement or priority changed that.
- **A gateway takes 2 µs per operation even with large batches.** At 3.5 million, a third of that is in the kernel, mostly one write to the client per request, which on loopback includes the receiver's TCP. Prefetches take 8%, copies 7% and
  AES 6%. No other function has over 2%. Two of the six copies between the coordinator and its sockets could be removed, for about 2%.
- **The disk** takes 900 of its 1,100 MB/s at 4.4 million.
- **The start of a load on 200 nodes** still stalls them for about 0.5 s, while they fill mirrors in 1,000 huge pages. Small pages halve that, and then cost 0.7 cores until they have been converted.
