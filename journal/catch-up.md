# Catching up in a time that follows what was missed

## Problem

A member that restarted with its disk compared its whole table. Under writes, all 4,096 partitions differ, so it listed every record to four peers. With
10 million records and 30,000 writes per second, it replayed for 5 s and then needed 35 s to fetch about 100,000 records.

Unless noted, five nodes and the generator shared three cores of a Xeon, with their data on tmpfs and values of 100 bytes. Other jobs ran on the other cores. **Most figures are single runs.**

```sh
go test ./test/admin -run '^$' -bench CatchUp -benchtime 1x -record-count 10000000
```

| Transfer, in seconds | Before | With narrowing | With all changes |
|---|---|---|---|
| Restart, 100,000 names rewritten | 35 | 0.9 to 1.0 in its first version | |
| Restart, all names rewritten in turn | | 0.64 | 0.76, 0.72 |
| Restart after 5 s more | | 1.9 | 1.04, 1.01 |
| Repair of 80% of a pause of 5 s | | 2.5 | 2.4, 2.2 |
| Empty disk | | 49 | 7.8, 6.4 |

The limit for the first rows is about 0.1 s: one scan of the indexes at each peer, and 18 MB of records. Probes, pacing and the shared cores take the rest.

With 2 million records, one pair of runs before and after gave 7.2 and 0.19 s for a restart, 12 and 2.0 s for a pause, and 7.2 and 1.7 s for an empty disk. After a pause, the sample that
starts repair still ignores a gap below 1/256 of the table, which later samples then close slowly.

With 4.4 million records under 20 hash tags and a TTL of 10 s on the rewritten ones, the transfer took 0.65 to 1.35 s, because expiries are changes too. In a group that was upgraded from 0.4.0
under load, with 1.2 million records, it took 0.9 to 1.0 s while at least two peers ran 0.4.0, and then 0.3 s. A member of 0.4.0 needed 3.8 s with upgraded peers. No answer was wrong.

## Options

Only the last one was built. The figures of the others are arithmetic.

| Option | Why not |
|---|---|
| Finer or hierarchical digests | Each store would update another cache line. With 3% of the records missed, 39% of the buckets of 16 differ anyway. |
| Set reconciliation with an invertible Bloom filter | Its bytes follow the difference, but both sides read every record for each peer, about 0.2 s each time. |
| Recent means a counter above a threshold | Expiries, marks, moves and backfills change records without a current counter. It also reads every record. |
| A ring of changed hashes, or an epoch in each slot | Stores pay for it. Busy names flush the ring, and epochs wrap around. |
| The peers send all their recent records | Three or four times the values. The digests of single hashes let the existing transfer fetch each value once. |
| **Recent means the newest generations** | Each slot already names its segment or its span of the host log, also after a replay. |

## Narrowing (R37)

The peer splits the digest of a range into one per recent hash and one for the remainder. That only refines the summary: records still travel in the same chunks,
with the directory first (R28), pages and the checks of R33. No code on the path of a Get or Put changed. No code could be deleted either, because the listing remains for old differences.

Nobody knows how far back the receiver's disk goes, and a disk that has rolled back would be wrong about it. The receiver therefore doubles the recent bytes while most
remainders of a probe differ. A store that reaches the receiver first spoils a remainder too, so a failed range goes to the end of the queue.

| Finding | Change |
|---|---|
| The receiver always named its own recent hashes. Its three scans took 0.29 s of its 0.95 s of CPU time, and sorting single hashes 0.11 s. | It names them only if a probe fails without them, and sorts whole ranges. |
| A table of 700 KB is one generation, and a probe returned 115 KB for 14 KB of differences. | A peer refuses above a third of its table. Tables below 256 KiB are always split, so the simulator's seeds cover R37. |
| The scan of the indexes takes 5.4 ns per record (`BenchmarkRecentHashes`). | A mask without branches, with prefetching, took 5.5 ns, and was not kept. |
| A test of an old difference passed without the fallback, because compaction had made that record recent. | Its mutation showed that. The record is now in a segment without garbage. |

The cost that still follows the table is that scan, 54 ms per peer for 10 million records. Copies of compaction count as recent, and add 20 bytes each. A member that has missed more than a sixth to a third of its records lists its table as before.

## Refill

These are 4.5 million records on 32 cores and one disk. Each row includes the previous one.

| Change | Transfer, s | CPU time of a peer, with its load, s |
|---|---|---|
| Narrowing alone | 19.4 | 5.3 to 6.2 |
| A stream defers the ranges that another has fetched, and narrows them at its end | 16.6 | 4.0 to 5.0 |
| The interval between chunks is proportional to the peers' stores: 1 ms at 30,000 per second, and 4 ms from 125,000 | 4.5, 4.7 | 1.3 to 1.7 |

The largest item was the fixed interval of 4 ms from 25,000 stores per second, which had been chosen for eight recoveries at 125,000 on a saturated machine. The last row also
took a restart from 0.46 to 0.25 s. **Its price is the tail on a saturated machine.** With 1.8 million records on three cores, write p99 per second was 5 to 8 ms for 4.4 s in two refills. It was 6 to 8 for 2 s in
two refills with the shorter interval, and 28 in one second of a third. Those exclude the second in which the test removes the directory.

The first version also deferred the ranges that another stream was still fetching. Their single hashes were then fetched twice, and `TestRecoveryReceivesEachValueOnce` failed.

## Replay

A replay of 10 million records (1.5 GB) from the disk took 6.4 s on one task: 2.0 s of page faults, 1.4 s of waiting for direct reads, 0.5 s of growing indexes, and 2.5 s for checksums and merges.

| Change | Before, s | After, s |
|---|---|---|
| Other tasks read 1 MiB ahead and populate the next huge page; not measured separately | 7.3, 5.7 | 3.8, 4.0 |
| The same in a node with 4.5 million records, on 32 cores | 3.2 | 1.9 to 2.0 |
| With hash tags, replay gets the hasher from the metadata instead of indexing twice; 4.4 million records, until the transfer | 4.3, 5.3 | 3.3, 2.6, 2.7 |

The first change needs a second processor, which a node takes once it computes for 70% of the time. It gains nothing on a slower disk, or on busy cores and tmpfs. It costs 2 MiB, and applies to segments from 8 MiB.
What remains is one task that merges at 320 ns per record, against 1 s for the disk. Dividing that would need an arena per task.

## The main job

**The goal of a write p99 of 20 ms around restarts is still missed, and a host needs as long as before.** Each member there has missed all of its 50,000 records, and its start is paced
(`background-work.md`). Other jobs disturbed the three full-size runs, and none of them had the earlier code beside it.

| Full size | Write p99, ms |
|---|---|
| After `kill` and after `empty`, with `perf` | 24 and 27 |
| `roll` directly after those, with five stalls of the disk | 385 |
| `roll` alone, in 15 s | 40 |
| The same, with smaller probes and a tenth of the rate of removing surplus segments | 46 |

- **A restart has no large item.** Of the 4.4 cores of two restarting hosts, replay took 0.8, the transfer 0.8 (and 0.5 at the peers), the mirror 0.4, commits 0.4, handshakes 0.2 and garbage collection 0.2.
- **Narrowing changes little.** With 25 nodes, the transfers of ten restarts took 480 and 530 ms of CPU time before, and 380 and 610 after. For ten empty disks, those were 430 and 490, and 330 and 370.
  Probes of 16 ranges were a sixth of such a table, and now have 4.
- **I suspected discards** for the stalls, because the disk had 120 to 240 per second then. Slower removals lowered those of `roll` alone from up to 130 to up to 26 per second, but not its tail, and were not kept.
  Neither of these two runs had a stall during `roll`.

## Independent test

The tester was a model that had not written the change. After each restart, wipe, copy and rollback under load, it read the member's own table as soon as that served, and compared it with the writes
that had been acknowledged before the start. None was missing, also with hash tags, host logs and peers of 0.4.0. A build that ignores the remainder failed at the first restart.
A member that restarts while a cycle marks values can miss marks. Up to 7,000 of its 84,000 names were then void until repair, for about a second, and quorum reads were right (R28).
