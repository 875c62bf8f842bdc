# Reclaiming tombstones

## Problem

Under a limit of 8 MiB, creating and deleting about 90,000 names left a cluster that held no value and refused every new
name for good. R25 to R29 remove tombstones safely. This entry records how they were fitted into the code. The rejected
options were estimated, and not built.

`TestFullEmptyClusterAcceptsWritesAgain` repeats the case with two members down: the cluster was full after 90,400 names,
and accepted new ones 11.6 s later (one run on a busy 2-core machine).

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Where a mark is | 8 bytes in every record: 5% more bytes in frames and segments for a 145-byte record, and a migration that rewrites every segment | A flag, and 8 bytes only if the mark exceeds the counter. Current writes never have one, and format 1 is a subset of format 2, so the migration is one rename. |
| Where thresholds are | One register per shard: 4,096 signed registers (233 KB) per step, which every coordinator fetches while its operations wait | Registers over aligned blocks of shards: one per step for one group, at most 24 for any range |
| When void records go | On the commit task, which would stall commits for the whole table | They become invisible under the lock that publishes the placement, and a background task frees them in slices of 0.5 ms. |
| Replay | Applying sweeps in log order fails because compaction moves the sweep's register behind later records. Applying the final sweep first needs two passes. | Log each record that a merge combines, and keep the highest (mark, tag). That is independent of order, and combines nothing in a damaged log. |
| Who runs a cycle | An election | The serving member with the lowest index. Others wait for a time that grows with the table. |
| The clock of a cycle | The slowest of a quorum: one slow clock would stop reclamation. | The second slowest if three members confirm it, and otherwise the slowest |

## Faults that the rules alone did not show

- A node stored the records of a frame even when their placement mismatched, and only withheld the acknowledgement. A
  Create from after a sweep would then give its mark to a deleted value at a member that lacked the sweep. Such records
  are now dropped.
- The first replay rule assumed that (mark, tag) only rises at one member. Drops are not logged, so a shard that leaves
  and returns can bring a higher tag with a lower mark, which replay would lose. `FinishReplay` merges those records once
  the sweeps are known. The schedule is `replay-forgets-returned-shard`.
- **Restore is not below every Put.** The first 8,000 random schedules passed, and a run of 25,000 found this: a Put is
  abandoned at one member, a cycle raises the fence above it, a Restore reads nothing, a Get finds and returns the Put,
  and the Restore then replaces it. No other counter avoids that: at 0, a delayed Create replaces the Restore
  (`restore-at-counter-zero`), and such a Create can have a higher tag than the Put. A Put that succeeded is never
  replaced, because it was at a quorum before the fence rose. The rule stays, R5 now states the exception, and the model
  of the schedules allows exactly that case (`TestRestoreOutranksAbandonedPutBelowTheSweep`). The
  [second promise check](second-promise-check.md#restore) later lowered the counter to the sweep.
- One simulator seed in 850 reported a PutAt that succeeded with a timestamp below an earlier Delete. The group was full
  and the name's tombstone had been reclaimed, so the Delete had completed as a Get, as R5 prescribes. The simulator now
  checks such a Delete as a read, but only in a run that has changed space limits.

## Speed of a scan

The first version read one chunk of 64 KiB at a time. On an overloaded 2-core machine, where a read took 255 ms, no cycle
finished during 33 s of `BenchmarkChurn`. A scan now reads up to 16 chunks at once, in proportion to the time that its
last step took. In the simulator, with 8 MB of tombstones and a latency of 50 ms each way, that alone shortened
`reclaim` from 31.4 s to 6.5 s. A second run of the benchmark, with less interference, completed five cycles and held the
table between 33 and 37 MiB at 20,000 names per second.

## Testing

The directed schedules run the production operations, cycle, table and directory as coroutines, without a network or a
disk, so a mutant builds and runs in about 1 s of CPU time. Five mutations survived at first. Two changed only the
table, and the logged combined record repaired the result; they now change `Version.Merge`. Two new schedules did not
reach their state. `no-fence-for-write-backs` survived because the code decides on the second query with the current
fence, and not that of the first query; its patch now removes both checks.

## Cost for the data path

On two cores with the data in memory, batches completed a median of 1,126,000 operations per second (967,000 to 1,229,000)
before marks (0716ff6), and 1,179,000 (1,085,000 to 1,208,000) with marks and fences (2f15bb6), in six alternating runs each.
No cost is visible, but the noise exceeds 3%, and other changes lie between the two commits.

## A swept tombstone returned through an untrusted disk

New routes changed every schedule of the simulator, and seeds 57871 and 97826 of 100,000 then lost a Create. I first suspected the mirror's
new sequence counters. Printing each merge of the name showed a bug that 25c1f7f has too:

1. A log holds a tombstone, its sweep, and a later Create with a lower tag and a higher mark.
2. The node loses its metadata. The next start sees that damage, and writes a new identity. It crashes before it has compacted the log.
3. It starts again. The log now counts as intact, but without a manifest no sweep applies. `FinishReplay` therefore gives
   the tombstone the mark of the Create.
4. That tombstone is no longer void, and repair spreads it.

`FinishReplay` now combines records only on a trusted disk. Requiring just a manifest would leave a node that joins, and restarts before it has
merged the directories. The same range had passed before, so one range of that size does not exclude a bug of this rarity.
My first regression test let the first start finish, so its mutation survived.
