# Where the time of the main job goes

The main job is 1.5 million reads and 500,000 writes per second on 200 nodes, with TLS. The machine is a virtual one with
32 cores of a Xeon (model 207, 2.3 GHz) and one virtio disk. `docs/internals/acceptance.md` defines the stages and columns.

```sh
quoreg bench acceptance --writers 2000 --faults pause --duration 6s --fault-duration 5s --output-dir DIR --profile steady
```

## Before the host data path

One run of 89fece4 (release 0.4.0) with only the measurement added. No core was stolen, and no operation failed. The CPU
profiles of 11 servers and of the generator ran during the steady phase. Times are p50 / p99 in ms.

| Phase | Kind | Total | Input | Batching | Query | Store | Of which commit | Reply |
|---|---|---|---|---|---|---|---|---|
| Steady | Read | **5.6 / 15** | 1.0 / 4.8 | 0.6 / 3.5 | 1.7 / 7.3 | 0 / 0 | | 0.7 / 4.8 |
| | Write | **44 / 108** | 1.0 / 4.8 | 0.6 / 3.8 | 1.7 / 6.7 | 39 / 99 | 19 / 64 | 0.7 / 5.2 |
| 2 of 5 paused | Read | **4.4 / 24** | 0.8 / 3.0 | 0.4 / 2.5 | 1.6 / 5.4 | 0 / 19 | | 0.6 / 3.0 |
| | Write | **28 / 42** | 0.8 / 3.1 | 0.4 / 2.5 | 1.6 / 5.4 | 24 / 41 | 8.7 / 20 | 0.4 / 2.9 |
| Afterward | Read | **8.7 / 114** | 1.2 / 9.7 | 0.8 / 12 | 3.4 / 28 | 0 / 35 | | 1.1 / 17 |
| | Write | **44 / 126** | 1.2 / 11 | 0.8 / 16 | 2.5 / 28 | 37 / 70 | 17 / 41 | 0.9 / 16 |

The total also has the generator's share: the wait until a request is full, and 0.4 ms for its polling interval.

| Steady | User cores | Kernel cores | Threads in run queues | Wakeups per second |
|---|---|---|---|---|
| 200 nodes | 4.2 | 2.7 | 17.8 | 125,000 |
| 5 relays | 5.1 | 2.3 | 8.0 | 46,000 |
| 8 gateways | 6.0 | 2.1 | 7.0 | 32,000 |
| Generator | 1.7 | 1.3 | 2.1 | 15,000 |

| Disk | Commits per second | Writes per second | MB per second | Busy |
|---|---|---|---|---|
| Steady | 10,600 | 63,600 | 544 | 99% |
| 2 of 5 paused | 10,700 | 67,700 | 457 | 97% |
| Afterward | 12,500 | 69,600 | 548 | 98% |

### The limit of this hardware

The first two rows are counted. The third was measured on this type of machine with a prototype that has TLS and both syncs, but no
node processes and none of the checks of a product.

| Resource | Limit | How it is counted | This run |
|---|---|---|---|
| Disk bandwidth | 360 MB/s | 500,000 writes, 5 members and 144 bytes per record. The disk offers about 1,100 MB/s. | 544 MB/s |
| Disk latency | 2.7 ms per commit | R18 needs two durable writes in sequence. With five writers of 128 KiB, one per host, each took 0.9 ms. A store waits half a cycle on average before its own. | 19 ms |
| Reads, writes, server cores | 1.8 / 2.8, 4.4 / 5.8, 9.8 | The best run of that prototype | 5.6 / 15, 44 / 108, 22.5 |

The median read is 3 times that limit, the median write 10 times, and the cores 2.3 times.

### Who was last, and why

- **Writes wait for the disk.** The store is 39 of 44 ms. The disk is saturated by the number of requests, not by their bytes: each of 200
  nodes makes about 6 requests per commit, and so commits only every 19 ms. The five sampled nodes, one per zone, needed 7.3 to 7.6 ms
  per commit, and their mean times per store were 19 to 20 ms. No node or zone is slower than the others; all wait in one queue.
- **The other half of the store is outside the commit.** A request's 50 writes go to about 29 groups, and it ends with the third member of the
  slowest of them. It therefore sees the upper end of the commit's distribution, and also waits for three flushes.
- **The slowest 1% of the steady writes fall into one second,** in which the median rose to 77 ms for all of them. Reads were unchanged, so the delay was
  on the disk's side. This run does not show its cause.
- **Reads wait for cores.** The processes use 25.5 of 32 cores, and 35 threads are runnable but waiting, half of them in nodes. A read passes
  through the gateway's dispatcher twice, and its coordinator twice, and each can wait behind the nodes. Input and reply alone, which involve no other
  process, are 1.7 ms at the median and each 4.8 ms at p99.
- **In the pause, the slowest reads are those that write back,** because three members must then agree, and a write-back waits for the same disk.
- **After the pause, the stages of a read are 2 to 4 times longer at p99,** including those inside the gateways. The likely cause is that the two zones process their backlog and repair at once, and
  take the cores of everything else.

So the machine is neither computing nor sending when it is late: it waits for a disk that is given too many requests, and for cores that 200 processes
each need briefly. Both call for a change of how the nodes coordinate, one commit per host, rather than for faster code.

## After the host data path

The same command and machine without profiles, at 306e645. This is the median of three runs by write p50; `docs/performance.md` has their ranges. No core was stolen.

| Phase | Kind | Total | Input | Batching | Query | Store | Of which commit | Reply |
|---|---|---|---|---|---|---|---|---|
| Steady | Read | **2.3 / 4.5** | 0.2 / 1.2 | 0.6 / 1.7 | 0.6 / 1.7 | 0 / 0 | | 0.2 / 0.7 |
| | Write | **9.2 / 14** | 0.3 / 1.2 | 0.6 / 1.8 | 0.6 / 1.7 | 7.0 / 11 | 2.6 / 5.2 | 0.1 / 0.8 |
| 2 of 5 paused | Read | **1.6 / 3.4** | 0.2 / 0.7 | 0.3 / 1.2 | 0.4 / 1.3 | 0 / 0 | | 0.1 / 0.5 |
| | Write | **7.9 / 12** | 0.2 / 0.7 | 0.3 / 1.2 | 0.4 / 1.3 | 6.2 / 10 | 2.5 / 3.5 | 0.1 / 0.5 |
| Afterward | Read | **2.5 / 8.9** | 0.2 / 1.5 | 0.6 / 1.8 | 0.7 / 3.4 | 0 / 0 | | 0.2 / 1.3 |
| | Write | **9.1 / 28** | 0.2 / 1.6 | 0.6 / 1.9 | 0.6 / 2.9 | 6.7 / 17 | 2.5 / 5.7 | 0.1 / 0.9 |

| Steady | User cores | Kernel cores | Threads in run queues | Wakeups per second |
|---|---|---|---|---|
| 200 nodes | 3.3 | 1.0 | 4.6 | 92,000 |
| 5 relays | 4.0 | 2.5 | 1.3 | 48,000 |
| 8 gateways | 4.4 | 2.3 | 1.2 | 49,000 |
| Generator | 1.6 | 1.3 | 0.5 | 17,000 |

The disk takes 2,270 commits, 16,200 writes and 420 MB per second, and is 66% busy. The median read is now 1.3 times the limit, the median write 2.1 times, and the
cores 1.8 times.

### Against the prototype

The prototype with node processes, alternately with the product, three runs each. The product failed no operation.

| | Read p50 | Write p50 | Highest p99 of the three phases | Server cores |
|---|---|---|---|---|
| Product | 2.5, 2.5, 2.0 | 9.6, 9.7, 8.6 | 35, 69, 38 | 18, 18, 17.1 |
| Prototype | 1.8, 1.7, 1.6 | 8.4, 8.2, 8.2 | 10.4, 10.2, 10.4 | 10.5, 9.2, 9.0 |

The goal of 1.3 times the prototype holds for writes (1.17), and not for reads (1.47) or cores (1.96).

### Who is last, and why

- **A write waits for the cycle.** The store is 7.0 ms, of which the commit is 2.6. By the design, the rest is the gateway's flush, half a cycle of 2.3 ms, the step that collects
  the acknowledgements, and the slowest of a request's groups; those parts are not measured separately.
- **The slowest 1% after a pause fall into its first second,** where p99 is 29 and 48 ms, against 4.8 and 13 in the next. `commit-cycle.md` has the profile of that instant.
- **The machine now computes rather than waits.** Eight threads wait for a core instead of 35. Relays and gateways are woken 97,000 times per second, and spend 4.8 cores in the kernel.
  Runs with a gateway flush of about 1 ms, one processor per gateway and two per relay took 5.4 and 5.9 cores instead of 6.7 and 6.6, at the same write latency and 0.4 ms more for reads.
- **Restarts are the largest gap.** While 80 nodes replay and recover, nodes take 9.5 cores, and the replay of the logs saturates the shared disk (`host-log.md`).

### On a machine with stolen cores

Three alternating runs of 306e645 and 0.4.0 on an EPYC met a busy host, so they compare nothing. No answer was wrong.

| Build | Stolen cores | Failed of 32 million | Steady reads, writes |
|---|---|---|---|
| 0.4.0 | 0.5; 15; 21 | 0; 15.9 million; 27.0 million | 26 / 112 and 96 / 184 in the first |
| Now | 5.2; 16; 20 | 0; 15.8 million; 23.8 million | 1,140 / 1,760 and 108 / 360 in the first, from a backlog that ended in the next phase |

### Other loads against 0.4.0

Medians of three alternating runs of d17c174 on an EPYC, p50 in ms for reads / writes. Not measured: 10 million records in a group.

| Load | 0.4.0 | Now |
|---|---|---|
| 200 operations/s on 50 nodes, through a gateway | 1.3 / 3.1 | 1.2 / 3.1 |
| The same through a Go client | 1.2 / 3.3 | 1.1 / 3.1 |
| Five nodes on two cores, 60,000 operations/s | 1.8 / 3.9 | 1.5 / 3.5 |
| Values of 16 KiB, 16,000 operations/s | 7.3 / 17 | 5.9 / 16, with a read p99 of 18 instead of 12 |
| Values of 1 MiB, 200 operations/s | 5.9 / 11 | **8.4 / 13** |

The gateway's reactor caused both regressions. `large-values.md` has the fixes, after which both loads are faster than in 0.4.0.

The same comparison for 2c7b5ce, after `large-values.md`, with 60 nodes instead of 50 and at most 0.3 stolen cores. These are medians of three alternating runs, p50 / p99 in ms.

| Load | Reads: 0.4.0; now | Writes: 0.4.0; now |
|---|---|---|
| 200 operations/s through a gateway | 1.4 / 2.6; 1.3 / 2.5 | 3.5 / 4.8; 3.2 / 4.7 |
| The same through a Go client | 1.6 / 2.4; 1.2 / **2.7** | 3.0 / 4.9; 3.1 / 4.8 |
| Five nodes on two cores | 1.9 / 4.6; 1.4 / 4.0 | 4.2 / 8.1; 3.2 / 7.5 |
| Values of 16 KiB | 8.5 / 14; 4.2 / 8.0 | 21 / 32; 18 / 26 |
| Values of 1 MiB | 6.6 / 17; 5.4 / 12 | 12 / 21; 11 / 18 |

The bold p99 is that of 600 reads, and ranged from 2.3 to 3.1 against 2.2 to 2.4. The worst run of 1 MiB had 18 and 30 ms at p99, against 18 and 26.

## After narrow queries and packing

The same command and Xeon at 1e4be1a, with no other job and no stolen core. This is the median of three runs by write p50. The changes are in `narrow-queries.md`,
`cpu-packing.md`, `background-work.md` and `host-log.md`.

| Phase | Kind | Total | Input | Batching | Query | Store | Of which commit | Reply |
|---|---|---|---|---|---|---|---|---|
| Steady | Read | **2.0 / 3.6** | 0.2 / 0.8 | 0.6 / 1.6 | 0.6 / 1.6 | 0 / 0 | | 0.2 / 0.5 |
| | Write | **9.3 / 13** | 0.2 / 0.8 | 0.6 / 1.6 | 0.6 / 1.4 | 7.3 / 10 | 3.4 / 4.8 | 0.1 / 0.6 |
| 2 of 5 paused, with a stall | Read | **1.5 / 16** | 0.1 / 2.3 | 0.4 / 1.4 | 0.4 / 5.7 | 0 / 0 | | 0.1 / 1.6 |
| | Write | **9.2 / 32** | 0.1 / 2.7 | 0.4 / 1.4 | 0.4 / 6.2 | 7.5 / 18 | 3.4 / 5.4 | 0.1 / 0.5 |
| Afterward | Read | **1.7 / 3.5** | 0.1 / 0.7 | 0.5 / 1.3 | 0.4 / 1.6 | 0 / 0 | | 0.1 / 0.4 |
| | Write | **8.8 / 12** | 0.1 / 0.7 | 0.5 / 1.3 | 0.4 / 1.3 | 7.0 / 12 | 3.4 / 5.9 | 0.1 / 0.4 |

| Steady | User cores | Kernel cores | Threads in run queues | Wakeups per second | The prototype's cores |
|---|---|---|---|---|---|
| 200 nodes | 2.5 | 0.7 | 13, behind each other | 74,000 | 1.6 to 2.0 |
| 5 relays | 3.1 | 1.6 | 0.3 | 40,000 | 4.3 to 5.0 |
| 8 gateways | 3.5 | 1.8 | 0.3 | 20,000 | 3.7 to 4.3 |

The disk takes 11,900 writes and 401 MB per second, and is 59% busy. The median read is 1.1 times the limit, the median write 2.1 times, and the cores 1.4 times.

| Alternately, three runs each | Read p50 | Write p50 | Highest p99 of the three phases | Server cores |
|---|---|---|---|---|
| 44bf87d: 1 µs per section, 75 µs per node | 2.2, 1.7, 1.7 | 9.6, 8.5, 8.5 | 17, 46, 15 | 14.8, 13.8, 13.7 |
| The prototype | 1.8, 1.8, 1.7 | 8.5, 8.4, 8.3 | 10.4, 10.8, 10.6 | 11.3, 10.5, 9.9 |
| 1e4be1a: 1.4 µs and 80 µs | 2.0, 2.0, 1.9 | 9.5, 9.3, 9.1 | 16, 32, 14 | 13.6, 13.3, 13.1 |
| The prototype | 1.7, 1.7, 1.7 | 8.2, 8.2, 8.3 | 10.6, 10.4, 10.6 | 9.5, 9.5, 10.2 |

### What stands in the way

- **Cores, at 1.31 and 1.40 times the prototype's against a goal of 1.3.** Nodes merge each record into a table and a mirror (0.9 cores), validate and stage it (0.5), and have
  background work (0.5). A gateway's profile is flat: no function has over 6%. The rejected changes of `narrow-queries.md` would save about 0.7 cores together.
- **A p99 of 10 ms on 12 cores.** A store takes 1.5 cycles and a step, so it would need a cycle of about 2 ms. At 2.5 ms, nodes and relays already took about 1 core more. The two goals
  pull against each other while every node is woken in every cycle.
- **Restarts.** Two runs of the seven faults failed no operation. Write p99 was 20 and 18 ms after `kill`, 30 and 25 after `empty`, 31 and 30 during `roll`, and 11 and 30 after it. In those
  phases the nodes take 2.5 more cores, and `background-work.md` has their profile. The ratio to the steady p99 exceeds 1.25 in eight phases of the second run.
- **Single stalls.** Two of the six runs above had one, in which the gateways' own stages were slow too, and no disk queue was seen in the one that was monitored. The generator's
  garbage collection is a suspect; this was not traced. [Later traces](#two-causes-of-single-stalls) found two causes.
- **The shared volume.** In the first of the two long runs, all writes stopped for 1.5 s in the steady phase, while reads continued, so its p99 was 1,460 ms. The deletion of a finished run stops the disk
  for that long with discards, and another job had just ended, but the disk was not monitored then.

## Two causes of single stalls

One steady run of 40 s had a trace of every process's garbage collector and 250 samples per second of every CPU. Two of its seconds had a write p99 above 20 ms.

| Second | Write p99 | What ran |
|---|---|---|
| 40 | 34 | A collection in the generator, which took 27 ms and 660 ms of CPU time. Two traces of the fault `lose` show the same. |
| 14 | 53 | No collection. For about 20 ms, a quarter of all samples were of threads that armed a timer with interrupts disabled, and one CPU took no sample for 23 ms. No time was counted as stolen. I take that for the hypervisor. |

The gateways collected ten times in that run, for 8 to 18 ms each, and the nodes and relays for 1 to 8 ms. None of those showed in a second's p99. A generator without Go clients now lets 2 GiB of garbage
accumulate at the full load, which is about two minutes. That changes the measurement and not the product, and applies to any server that it measures.

## With the send window, fair sharing, spares and quotas

The same Xeon at cffb7871, with no other job and no stolen core. The stages are those of the steady phase of one run of eight faults.

| Kind | Total | Input | Batching | Query | Store | Of which commit | Reply |
|---|---|---|---|---|---|---|---|
| Read | **2.1 / 4.2** | 0.2 / 0.9 | 0.6 / 1.7 | 0.6 / 1.7 | 0 / 0 | | 0.2 / 0.6 |
| Write | **9.7 / 13** | 0.2 / 0.9 | 0.6 / 1.7 | 0.6 / 1.4 | 7.5 / 10 | 3.4 / 4.8 | 0.1 / 0.6 |

Nodes took 2.7 user and 0.7 kernel cores, relays 3.1 and 1.7, and gateways 3.7 and 1.8. The disk was 59% busy. All of that is within 6% of the previous table, so the same things stand in the way. The generator's
own cores, which show the machine's speed, went from 2.6 to 3.5 within that run.

| Alternately, three runs each | Read p50 | Write p50 | Highest p99 of the three phases | Server cores |
|---|---|---|---|---|
| cffb7871 | 1.8, 2.3, 2.4 | 9, 10, 10 | 15, 30, 22 | 12.9, 13.7, 13.7 |
| The prototype | 1.7, 2.0, 1.7 | 8.3, 8.7, 8.2 | 10.6, 14.2, 10.6 | 10.1, 12.5, 9.4 |

The generator's rarer collections thus did not remove the phases above 20 ms. In the long run, the phase after `lose` had 42 ms. It began after two minutes, when a collection was due, but was not traced.

## Release 0.5.0

The same Xeon with the code of 6db7ce68, no other job and no stolen core. The stages are those of the steady phase of one run of eight faults.

| Kind | Total | Input | Batching | Query | Store | Of which commit | Reply |
|---|---|---|---|---|---|---|---|
| Read | **1.9 / 3.6** | 0.2 / 0.8 | 0.6 / 1.6 | 0.5 / 1.6 | 0 / 0 | | 0.2 / 0.5 |
| Write | **9.2 / 12** | 0.2 / 0.8 | 0.6 / 1.6 | 0.5 / 1.3 | 7.3 / 10 | 3.4 / 4.6 | 0.1 / 0.5 |

Nodes took 2.6 user and 0.7 kernel cores, relays 2.9 and 1.6, and gateways 3.6 and 1.8. The disk was 57% busy. No change since the last table aimed at this load, and the same things stand in the way.

| Alternately, three runs each | Read p50 | Write p50 | Highest p99 of the three phases | Server cores |
|---|---|---|---|---|
| The release | 2.1, 2.2, 2.0 | 9.6, 9.9, 9.5 | 18, 15, 16 | 13.7, 14.0, 13.4 |
| The prototype | 1.9, 1.7, 1.7 | 8.5, 8.3, 8.3 | 10.8, 10.6, 10.4 | 11.6, 9.6, 10.2 |

The cores are 1.34 times the prototype's, which misses the goal of 1.3. Three further runs had highest p99s of 14, 16 and 14 ms on 13.0 cores. In the long run, `empty` had a write p99 of 168 ms while its reads had 11. That fault
deletes the files of 80 nodes on the shared volume, but the disk was not monitored.

A second comparison of the same code, 20 minutes later, missed in other ways: highest p99s of 21, 21 and 15 ms against 10.6, a read median of 1.33 times the prototype's, and 1.27 times its cores.
