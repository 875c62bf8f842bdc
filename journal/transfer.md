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

## What remains

- A restart with disks at 2 million operations/s is limited at the receiver. In the instrumented runs, the
  two tasks of a stream together spent 0.4 to 0.9 s in calls and under 0.3 s in pauses. Yet the streams of half the nodes
  took 1.9 s, and those of the others 3.5 s. The remainder is listings and commits, not timed separately. The cause
  of that split is unknown. Compaction is a candidate, because empty disks show none.
- Growth raised p99 from 18/30 to 46/63 ms at 1 million operations/s. An operation on a moving shard visits two groups in
  turn, and a fifth of the reads of 20 names include one. Visiting both groups at once is the next thing to try.
- When 80 processes start on one machine, p99 rises to seconds. It is not known how much of that is the transfer, and
  how much replay and handshakes.
