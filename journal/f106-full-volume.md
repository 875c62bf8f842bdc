# F106: a node gave away the space that it needed

Found by a model acting as an independent tester.

## Symptom

While a growing file kept the volume full, overwrites of equal size stopped after some seconds.

## Cause

- The size of a new segment follows the available space, so the node removed its files as oversized, and the other program took
  their blocks. It also took the block that each replacement of the manifest freed.
- Requests could use the last segment before compaction had copied anything.
- Large batches, and the last copy of each step of compaction, relied on extending a file.
- Replay attributed a copied record to its first segment, so an interrupted pass needed the space for its copies twice. A randomized
  test of the fix found this.

## Fix

A store relies only on the files that it has allocated. [Storage](../docs/internals/storage.md#full-volumes) has the rules. An
extension is allocated before its write, so its failure leaves a choice: requests are divided, and compaction stops before a record
that does not fit. Files hold the largest record. The manifest and the metadata are exchanged with their previous versions.

## Failed attempts

| Attempt | Result |
|---|---|
| Forcing compaction whenever fewer than nine files fit in the free space | It deadlocked a volume of 1 MiB. |
| Files that hold the largest recent batch, bounded extensions, and no spare files | It passed the reproductions, but a request above every prepared file blocked all commits, and so did queued growth. |
| Headroom of 1.5 times the records for all value sizes | It failed one of 80 random cases, before replay was corrected too. Values near the file size waste up to half of each file, so they get 2 times. |
| Spare files only on small volumes | One of 150 further cases blocked: 5 MiB of values up to 1 MiB, on a large volume that was filled at once. |
| Admitting growth until the reserve is reached | A burst packed its files tightly by extending them, so the copies needed more files than there were. Growth now also needs room for that loss, and an extension leaves some blocks for padding. |

## Cost

Where space is scarce, the files take at least 1.5 times the records. An extension takes one more sync. On a full volume, a write
can wait for a pass over all segments, and the user records of one request no longer become durable atomically, which no protocol
rule needs.

## Later causes

Two of 1,000 random cases, with requests of 2 MiB, still blocked now and then.

| Cause | Fix |
|---|---|
| The compaction reserve applied only once space was known to be scarce. Requests used both prepared files before the maintainer had measured the volume again. | The reserve always applies. A request therefore waits sooner for a maintainer that is behind. |
| The size of a part followed the largest file, so a part could exceed the next one. | A part fits in the smallest file. |

The unconditional reserve exposed a division by zero for a pass over missing segments. Two simulator seeds found it.

Records above 1/24 of `--max-disk-bytes` used to get no larger files: see [F181](f181-large-value-discards-files.md).

## Left open

A store replaces oversized files on the strength of free space that it has measured. If another program takes that space in those
moments, compaction has no room (`storage.TestF106VolumeThatFillsWhileFilesAreReplacedBlocksNoCommit`, an expected failure). That
blocked 6 of 300 random cases. The same happens to a new store whose volume is filled before it has its files
(`storage.TestF106VolumeThatFillsDuringTheFirstStartBlocksNoOverwrite`): with one file, there is nowhere to compact to.

An attempt closed and removed such files only while the others held the compaction reserve, and none of 300 further cases blocked. A
tester then showed that under a disk limit of 512 KiB it kept an oversized file for ever, because the limit allowed no replacement.
Writes were up to 40 times slower on a healthy volume, so it was reverted.

## Review

Rereading the fix found two faults. A spare file could get the number of an obsolete one and be removed in its place, which failed
the node. A commit that hung before its write was not reported as stalled (F103).

Of 1,000 further random cases, one blocked: a spare file from before the first large record was prepared, and the committer kept
extending it after a larger one was ready. One of 12,000 simulator seeds (2121939) looped on a recycled file that had been
truncated to its header. Such files are now removed before use, and the committer takes a larger file as soon as there is one.

## Tests

`storage.TestF106*`, and `storage.TestF103CommitThatWaitsForAFileOfAFrozenDiskIsReported`.
