# Background work around faults

## Problem

With the commit cycle and the host log, the main job kept its p99 under 20 ms only while no node returned. All runs here had 32 cores of a Xeon and one disk:

```sh
quoreg bench acceptance --writers 2000 --faults pause,kill,empty,cut,roll --duration 5s --fault-duration 6s
```

Faults lasted 3 to 6 s. `perf record -a -g` covered whole runs, and its samples were divided by process, stack and windows of 12 to 500 ms. Figures are the p99
of reads / writes in ms. **Each is one run,** on a machine whose other users disturbed several runs. The data path (`narrow-queries.md`, `cpu-packing.md`) and
the host log's restart (`host-log.md`) changed between the runs, so only figures from one run isolate a change.

| Phase | First run | Last run | Seconds until all serve, and with 0.4.0 |
|---|---|---|---|
| Steady | 5.7 / 16 | 5.3 / 15 | |
| `pause`, and after it | 4.3 / 14; 11 / 30 | 4.0 / 15; 4.7 / 14 | |
| `cut` | 4.4 / 13; 5.5 / 16 | 4.3 / 14; 4.8 / 14 | |
| `kill` | 9.1 / 23; 50 / 106 | **8.7 / 21; 10 / 28** | 4.9; 5.0 |
| `empty` | 215 / 750; 162 / 190 | **10 / 29; 26 / 56** | 4.0; 5.2 |
| `roll` | 770 / 1,520; 4.5 / 13 | **19 / 48**; 3.8 / 12 | 16; 15 |

No operation failed. The bold phases miss the goal.

## Where the time went

- **Steady.** Of the nodes' 4.4 cores, steps took 2.4 and their wakeups 1.35. All background work took 0.6: repair 0.13, commits and manifests 0.16, the
  runtime's monitor 0.08, heartbeats 0.06 and gossip 0.05. It was not made cheaper, because that could not bring the nodes to 3 cores.
- **A restart** cost about 250 ms of CPU time once the log was prefetched: replay 57, the mirror 42, the transfer 40 and 26 at the peers, its frames 19, commits 18,
  handshakes 14, garbage collection 13. Two hosts within 4 s thus need 5 cores.
- **The machine is slow long before it is full.** Write p99 was 15 to 20 with 20 busy cores, about 30 with 22, and above 50 with 23. No second had more than 27. A likely cause is that
  Linux scans fewer CPUs for an idle one as the utilization rises.

## Changes

| Cause | Change | Gain |
|---|---|---|
| Healthy members sampled paused peers, which answered with stale records as they resumed. A member that had been cut off merged whole tables before its stores returned. | Repair is deferred per peer, after any gap in their heartbeats. | With the next row, the first second after a pause: 22 / 44 to 14 / 26, the latter on tmpfs. |
| Nodes that started together sent their heartbeats, and so invited empty nodes, at one instant of each second. | A random phase | The bursts of `empty` at intervals of 1 s are gone. |
| One chunk of comparisons took a peer's only processor for about 3 ms. | Scans yield through the poller. `runtime.Gosched` does not poll: a listener ran once in 1,000 calls. | Not measured by itself |
| The pacer started 50 nodes per second until their cost showed, over 100 ms later. | Even starts on a machine with other load | In one run on tmpfs, after `kill`: 15 / 28 to 10 / 24, and 3.4 to 4.2 s |
| `check-stop` made 200 handshakes at once. | One per millisecond | 4.5 cores for 100 ms became about 1.5 on average. |
| A stopping relay made each gateway dial 40 draining nodes, on 3.6 cores. | The relay stops last. | The burst is gone. |
| The supervisor read the logs of erased nodes, about 260 MB in one run. | It omits them. | 0.3 s of the disk |
| Queries returned to a whole host at once, and 60 mirrors were built in 200 ms on 12.7 cores. Write p99 was 260 in that second. | A node builds its mirror when its recovery ends, if a peer has one. | The burst is gone. It adds 0.9 cores to the restart. |
| The tail rose in the instant at which recently freed huge pages ran out. The first write to a fresh one took about 5 ms, on a kernel without preemption. | The first 16 MiB of a restarting table have small pages. A small mirror gets a huge page every 8 s. | In successive runs, after `empty`: 39 / 75 to 16 / 32. A later run had 26 / 56. |

Even starts have a price: on a machine with more than a quarter of its cores busy with any other load, 40 nodes need 3.2 s instead of at least 0.8 s.
A restarted table keeps its small pages until the kernel combines them. That cost was not measured.

## What failed

- **A lower priority for restarts.** Beside a spinning process on its CPU, a thread that is busy for two thirds of the time was delayed by 2.6 ms at p90. With `sched_yield` in the
  spinning process that was 0.07 ms, and with `SCHED_IDLE` 0.05. Other time slices and `SCHED_BATCH` changed nothing. At full size, one run with alternating variants had a write p99 after
  `kill` of 18 without any, 19 and 18 with `sched_yield`, and 20 with `SCHED_IDLE`. Two later runs disagreed about `empty`: 75 to 50, and 32 to 55 with faster starts. A `roll` with it had 17 / 34.
  The commit "Leave the CPU to waiting threads during replay and transfers" has the code, and the next one reverts it.
- **Confining restarting nodes to four CPUs** gave the best figure of one run, 6.5 / 16, and no gain in the next.
- **I expected summaries to be the cost of repair.** A node has only about 100 nonempty partitions. For the same reason, a fresh summary cannot spare a recovery its comparisons with the second and third peer: each partition has 500 records, and always differs.
- **Counting every gap of 2 s as an outage** delayed the repair between idle members, whose heartbeats are 4 s apart.

## What remains

- **The restart's 5 cores on top of 18.** `roll` also has the load of five hosts, and `check-stop`. Slower starts would exceed the duration of 0.4.0. A transfer that costs
  only what the member has missed was not built. It would not help here, because the member has missed every record.
- **During `empty`, the test removes 80 directories** from a volume that discards freed blocks. In the first run, the mean write then took 5 to 29 ms for 3 s. A build of the test that renamed them instead had
  a write p99 of 20 to 64 in that phase, in five trials. The test is unchanged, and its removal caused no long stall in the last run.
- **The instant of a kill.** The exits of 80 processes take 0.8 s of CPU time in the kernel, and writes stall for 30 to 60 ms.
- **The generator's garbage collection** is the likely cause of single seconds with a read p99 of 22 to 26: its process then takes 7 cores for 75 ms.
