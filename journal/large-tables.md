# Moves, reclamation and scans in a group of 10 million records

## Problem

With 10 million records in one group, `group add` and `reclaim` raised p99 about tenfold, and a prefix scan with 10 matches took seconds. The load here has 40,000 operations per second in batches, three
reads per write, on the 5% of the records that are rewritten. The others have values of 16 bytes. Figures are the median second's p99 of reads / writes in ms, on a 32-core Xeon virtual machine with one disk. *Quiet* runs had
it to themselves. The others had 3 cores for all processes, beside other users of the disk. **Each figure is one run.** `BenchmarkLargeGroup` repeats the setup without host logs.

## Causes

- **Feedback did not slow anything.** A node takes a latency that lasts for 10 s as usual, and does not see the time that requests wait for a CPU. A cycle even added concurrent chunks for the time that it had paused.
- A move began by reading every record on all members, to weigh the shards, in requests of about 10 ms.
- The source dropped 2,048 records at a time, which held the table's lock for 1.4 ms.
- The first scan of a cycle sent every name to the command: about 17 s. Marking then took 12 µs of CPU time per value, summed over all processes.
- The index is on the Go heap, in small pages. One miss there takes about 550 ns on this machine, and each drop or mark has one, for the record that moves into the freed cell.

## Changes

| Change | Before | After |
|---|---|---|
| A budget of 10 µs per record, and small chunks, for a cycle (2 million records) | 22.5 / 38.5, 15.6 s | 4.6 / 7.1, 27 s. Steady: 3.5 / 6.5 |
| Its first scan lists only tombstones (2 million records, both with the budget) | 22 s | At most 3 s |
| The same budget for a move (2 million records) | 44 / 43 with 10 million | 18 to 21 / 18 to 22 |
| Sums of bytes in the leaves, 384 drops at a time, and the next row | The previous row | 14.6 / 15.2. The first second fell from 36 to 40 / 70 to 87 to 19 / 19. |
| Prefetch the slot of the record that will move (`BenchmarkLargeTable`) | A mark 910 to 960 ns, a drop 610 to 750 | 670 to 680, and 510 to 650 |
| Each leaf has 64 bits for how its names begin | A prefix scan in 2.0 s, with 10 / 15 | Under 0.1 s, with 4.1 / 5.8 |

| 10 million records, all changes | Steady | Before | After |
|---|---|---|---|
| `group add`, quiet | 2.9 / 4.5 | 14.8 / 15.2, worst second 26 / 62; 8.7 s | 6.4 / 7.0, worst second 20.5 / 25.5, in its first 16 s |
| `reclaim` with host logs and one hash tag, quiet | 3.0 / 4.5 | Not measured | 3 / 7 while marking, worst second 3.1 / 9.1, in the first 21 s |
| `reclaim` | 3.2 / 6 before, and 4.8 / 15 on a busier disk after | 24.5 / 52 while marking | 4.8 / 13, worst second 14 / 300, in the first 125 of 140 s |
| `group add` with host logs, from 5 groups with 5 million records in all, quiet | 3.0 / 5.7 | Not measured | 9.4 / 9.6, worst second 10.6 / 11.8, in the first 8 s |

The price is time: a whole cycle took 140 s, against 111 s on eight cores before. A move beside clients copies at most 100,000 records per second, and the quiet machine managed 570,000. Idle groups and groups that are short of space keep their speed.
An insert now computes the 64 bits, and an overwrite adds to a sum in a cache line that it writes anyway. In the best of eight alternating runs, a lookup took 57.5 ns before and 59.0 after, and an overwrite 89.0 and 89.5.

## What failed

- **A slower move did not help on 3 cores.** Half the rate, one task, and no drops at all each left 15 to 18 ms. A trace of the operations showed why: a read of a name that has not been copied yet
  needs a write-back, and so four phases in turn (R10), like a write. That is 1/64 of the names, but over a third of the batches. Read p99 during a move therefore follows write p99, at 2.2 to 3.1 times its steady value.
  Omitting the store at a group that has confirmed the version would save about a quarter of such a read. It changes R4, and was not built.
- **Chunks of 3 ms** cost the command 4.6 µs per record, and chunks of 10 ms 2.9, with about the same tail. They now have 5 ms.
- **Pacing each step of a cycle.** With hash tags, the first chunk spans the empty hashes before a tag, so the next concurrent range held the whole tag. I found that by reading, and now pace each chunk.
- **A faster listing.** Branch-free selection, a pooled buffer and continuous prefetching left it at 110 ns per record. It waits for memory.

## The Go heap

The records are outside the heap, and the index has no pointers. A node with 10 million records has a live heap of 270 MB. It collected 15 times while it was loaded, and once in the following 70 s of
up to 200,000 operations per second. That took 3.5 ms, with pauses of 0.16 ms. An index grows one leaf of at most 64 KiB at a time. Neither needed a change.

## What remains

- A cycle still rewrites every value, however few tombstones it finds. Automatic cycles wait for one tombstone per two to eight values. Marking a range without rewriting it needs a new rule and a new record.
- A prefix scan still reads every leaf if its first 1, 2, 4 and 8 bytes occur there, as for `driver/123` among drivers, or if it has thousands of matches. It has no budget.
