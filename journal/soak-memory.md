# Memory growth in the soak test

A 30-minute `TestSoak` passed, but the largest node's RSS by thirds was 42, 47 and 53 MB, and its disk use 14, 15 and 17 MB.
No leak was found. Tombstones and bounded buffers reproduce the 53 MB in 6 minutes.

## Experiment

Each round deletes 256 new names, and tombstones are kept (R5). A round takes about 15 s, so the last third of 30 minutes
has about 26,000 tombstones beside 20,000 records. To separate data from elapsed time, a temporary change to the test wrote
and deleted 22,528 names before the first round. The nodes ran with `--pprof`.

| Initial tombstones | Seed | Duration | Forced collections | RSS by thirds, MB | Disk, MB |
|---|---|---|---|---|---|
| 0 | 1 | 7m40s | Each minute | 40, 43, 43 | 13, 14, 15 |
| 22,528 | 1 | 3m8s | Each minute | 48, 46, 47 | 16, 16, 16 |
| 22,528 | 2 | 7m41s | None | 48, 52, 52 | 16, 16, 16 |
| 22,528 | 2 | 6m10s | None | 46, 50, 53 | 16, 16, 16 |

## Findings

These are from the member that is never restarted.

- **Nothing accumulates per operation, connection or fault.** In the first run, with 12 million writes and 124 faults, the
  live heap after a forced collection was 5.5, 6.2, 6.5, 6.6, 6.8, 6.4 and 6.7 MB by minute. It had 13,503 objects at the
  first sample and 13,281 at the last. Goroutines (25 to 36) and open files (26 to 36) had no trend.
- **Tombstones explain the disk and about 7 MB of RSS.** The second run starts with 1.8 MB more in the table and 3.2 MB
  more live heap. The first page of a size class is on the Go heap and grows by doubling, and the collector's headroom
  doubles that again. Later pages are outside the heap.
- **Buffers explain the remainder.** Tombstones alone were the first guess, but the second run stayed at 47 MB. In the
  fourth, the two free commit batches (`vfs.NewAlignedBuffer`) grew from 1.4 to 2.5 MB in two minutes and no further, and
  the pooled send and chunk buffers varied from 0.8 to 1.8 MB. Both count twice in RSS too. A reused buffer keeps the size of
  the largest backlog that it has held; for a free batch the limit is 4 MiB. Forced collections empty the pools. The last
  two runs also have another seed, so those two effects are not separated.

## Decision

No code changed. Shrinking the buffers would save a few MB and allocate again at each backlog. The test's data grows
linearly, so its RSS does too, and runs this short cannot exclude a leak of well under 0.1 MB per minute. To tell a leak
from data, compare `quoreg_node_memory_bytes` with the heap profile at `/debug/pprof/heap?gc=1`.
