# The transfer of recovery, repair and moves

## Problem

A restarted member fetched every record of every differing partition from all four peers. Under load all partitions differ.
It kept one chunk in flight per peer and slept up to 50 ms after each, so 500,000 records (72 MB) took 17 s. Repair
copied one chunk per second, and a move 4 MiB/s.

## Who lists the records

The figures are arithmetic, for records of 144 bytes and four peers.

| Option | Bytes received, per byte of live data |
|---|---|
| Every peer sends its records | 4 |
| One peer sends values, the others names and tags | 1.9, with a second round trip for what is newer |
| **The receiver sends an 8-byte digest per record, and each peer replies with its other records** | 1, plus 0.2 sent |

The last option needs one kind of request and no state at the sender. Which peer sends the values of a partition is only
a matter of order, so a stale, slow or wiped value source needs no rule of its own. Comparing costs about 220 ns per record
on both sides together (`BenchmarkCompareTables`, on a busy machine).

A digest does not say which version is newer, so a stale peer sends its stale records. Peers that do not serve are
therefore asked last. A stale peer that serves can still add up to one copy of the data.

## Repair under load

Two members of each group get their stores about 100 ms late, so digests always differ. A threshold on the share of newer
records cannot separate that from missed stores: it is about 2% if records are rewritten every 4 s, and nearly 100% for a
small table. A sample is therefore checked again after 400 ms, and only what is still newer counts as missed.

The first version took a store latency of zero to mean an idle node. Deferred stores report no latency, so two members
of every group would have compared whole tables each second. It now counts stores.

## Measurements

`quoreg bench acceptance` on one 32-core virtual machine with one disk, with 2 million records. Each figure is one run.
The host often withheld CPU time, and steady write p99 was above 20 ms in every run, so none of them shows p99 under 20 ms.
Seconds run from the restart of 2 of 5 members until all serve, replay included.

| Commit | Nodes, operations/s | Stolen cores | With disks, s | Empty, s | Rolling restart, s | 20 to 30 nodes, s | Read/write p99, ms: steady; after the restart with disks |
|---|---|---|---|---|---|---|---|
| 3c3427a | 20, 2M | 19 | 23 | | | | overloaded |
| b211e82 | 20, 2M | 15; 0 for growth | 4.9 | 4.3 | 12 | 7.0 | overloaded |
| aeaab86 | 20, 2M | 0.2 | 4.3 | 1.8 | 7.8 | 13 | 17/35; 49/136 |
| aeaab86 | 200, 2M | 0.1 | 1.7 | 1.3 | 5.0 | | overloaded |
| c857826 | 20, 2M | 5 to 8 | over 5 | 4.7 | 14 | 15 | overloaded |
| c857826 | 200, 2M | 2 to 4 | 2.2 | 1.6 | 6.7 | | overloaded |
| 77f514e | 20, 2M | 8 | 8.1 | | | | overloaded |
| 77f514e | 20, 1M | 0.3 | 2.4 | | | 5.7 | 18/30; 16/33 |
| 77f514e | 200, 1M | 1 to 5 | 2.4 | | | | 26/58; 1,280/2,050 |
| 5cc4fde, instrumented | 20, 2M | 0.4 | 4.6 | | | | 14/30; 42/67 |
| 5cc4fde, instrumented | 20, 2M | 0.6 | 4.3 | | | | 12/27; 27/46 |

A member received at most 1.0 times its live data in each run that reported this. In the last two it received 33 to 50 MiB
of its 69, because live stores replaced the other records first.

## Pacing

| Option | Result |
|---|---|
| Pause while a peer's mean store latency exceeds 8 ms (up to aeaab86) | The 13 s of growth match the longest pause after every chunk, so the threshold was probably exceeded without any transfer. Write p99 still reached 620 ms, because moving shards need two groups for longer. |
| Pause only above 1.25 times the peer's usual latency too | Kept. No pair of runs had the same stolen time, so its own gain is not measured. |
| Shorten storage's longest pause between bulk writes from 20 to 4 ms | A wrong guess: 8.1, 2.4 and 2.4 s became 9.1, 2.4 and 2.7 s. Not kept. |

Each change of a placement used to fail every store that awaited its commit. With 7 s of growth, write p99 was 1,460 ms.
Nodes now refuse only the stores of the shards that changed.

## What remained after the first design

- A restart with disks at 2 million operations/s is limited at the receiver. In the instrumented runs, the
  two tasks of a stream together spent 0.4 to 0.9 s in calls and under 0.3 s in pauses. Yet the streams of half the nodes
  took 1.9 s, and those of the others 3.5 s. The remainder is listings and commits, not timed separately. The cause
  of that split is unknown. Compaction is a candidate, because empty disks show none.
- Growth raised p99 from 18/30 to 46/63 ms at 1 million operations/s. An operation on a moving shard visits two groups in
  turn, and a fifth of the reads of 20 names include one. Visiting both groups at once is the next thing to try.
- When 80 processes start on one machine, p99 rises to seconds. It is not known how much of that is the transfer, and
  how much replay and handshakes.

## Where the time went

The runs below are `quoreg bench acceptance` at 2 million operations/s on 32-core virtual machines, with faults of 3 to 5 s.
Temporary timers measured each function of a restart. "30/50" is read and write p99 in ms. The hosts differed by up to a
factor of two in steady p99, so only figures in one row, or marked as alternating, can be compared.

A member with a stale disk wrote 380 to 400 MB to recover 72 MB, and an empty one 85 MB. The cause was not in the
transfer. The estimate of a segment's live bytes divided a sample by the number of partitions that it had passed, and a
node of any group but the first passes hundreds of empty ones. Every segment thus looked nearly dead, and was compacted at
once. Benchmarks of one group could not show it.

| 20 nodes, three runs each | Steady disk writes | Restart with disks |
|---|---|---|
| Before | 1,300 MiB/s | 3.4 to 3.8 s |
| Before, without any pause in storage or recovery (alternating with the row above) | 1,300 MiB/s | 3.2 to 3.8 s |
| Estimate by bytes (c147b4d) | 400 MiB/s | 1.8 to 2.3 s |

Without pauses, the first second of an empty restart had a write p99 of 190 to 475 ms instead of 80 to 93. The belief that
the disk saturates at 600 MB/s was wrong too: it wrote 1,700 MiB/s.

## Where the tail comes from

The first guesses were the peers' work per chunk, and their `GOMAXPROCS` of 1. `/proc/PID/task/*/schedstat` showed something
else. When eight recoveries raise the busy cores from 16 to 22, a gateway's run-queue wait goes from 4% to 60% of its CPU
time, although 8 cores are idle. Why the kernel does not use those is unknown.

| Option, 20 nodes | Result | Kept |
|---|---|---|
| A second processor from 55% utilization instead of 80% | No gain in three alternating runs | No |
| Replay reads of 128 KiB instead of 1 MiB | In the same runs, the mean store during replay took 8 to 9 ms instead of 11, against 5 before it. Replay took 0.7 s instead of 0.4. | A fixed 256 KiB, not measured by itself |
| Reads that shrink to 64 KiB when 0.5 ms slower than the fastest (3938298) | It cannot tell slow wakeups from a busy disk. It is one of two suspects for the 3 s below. | No |
| Space all chunks evenly while peers report delayed stores | It often did not engage: transfers still took 1.2 s. The peers' latency omits their wait for a core. | Yes, with the next row |
| Space chunks by 5 ms whenever the peers are busy | One run each. The 5 s after an empty restart: 29/56 to 24/42. With disks: 30/64 to 37/70. | Yes, at 4 ms |
| Chunks of 96 KiB at the same rate | No lower tail, and 0.5 s longer (one run) | No |
| No garbage per chunk at the sender, and nodes that start with one processor | Measured only together, on a quieter host: 11/22 with disks and 7.6/16 empty, against a steady 7.3/22 | Yes |
| The recovering process under `SCHED_BATCH` with a slice of 10 ms | The same run-queue wait; 12/23 and 9.9/20 against 7.3/14 | No |
| The same under `SCHED_IDLE` (93724d6) | The wait fell from 35% to 6%; 6.9/16 and 5.3/12 against 6.0/16. With 3 stolen cores, replay took 3 s and a rolling restart 17 s. | No (a7340dc) |

`SCHED_IDLE` was the only option that met the ratio of 1.25 with disks. It was removed because it lengthens the time in which
a third failure is an outage, and because leaving it needs a privilege that most deployments lack.

Removing one segment took 10 to 100 ms on a volume with `discard`, and slow commits on all nodes clustered in the same
seconds. A restart removed the node's recyclable files, and the end of a recovery removed more. They are now reused. That
gain was not measured by itself.

## 80 nodes that return together

With 200 nodes on tmpfs, one restart takes about 200 ms of CPU time, a third of it in page faults. 80 of them took 23 cores
for 0.8 s and left the relays 0.3. Each figure is one run.

| Fault | Before | Change | After |
|---|---|---|---|
| Restart | 740/800; all serve after 1.1 s | The supervisor spaces starts by the machine's idle time. A process builds the parser of one command: `quoreg version` takes 11 ms of CPU time instead of 43. | 52/79 against a steady 22/31; 4.4 s |
| End of a pause | 570/610 in the worst second | A node defers repair for 5 s after its own outage, and pauses 20 ms per chunk under load. | 205/210 in the worst second |

This gives up the target of 1 s on a busy machine, which does not have the 16 core-seconds to spare.

Requiring two samples before any repair of a whole table (bb7c1ba) failed the simulator's test that a member repairs the
missed stores of one coordinator within 3 s. A sample every 4 s (fe08db9) had passed it only by the phase of its timer.
Samples are now 2 s apart.

## Growth

Each step dropped 31,000 records in one commit callback, which stopped all five former owners for 20 to 30 ms. A commit now
drops at most 2,048. That did not lower p99, which was 38 to 42 for reads before and 40 afterwards, against a steady 10.
Steps of 1/256 of the shards instead of 1/64 gave 30, and took 8.0 to 8.8 s instead of 5.6 (three alternating runs, together
with the first two options above). They were not kept, because that leaves no slack below 10 s.

The tail is structural: an operation on a moving shard queries two groups in turn and then stores at them in turn, reads
included. Only sending each phase to both groups at once can remove it. That has not been built.
