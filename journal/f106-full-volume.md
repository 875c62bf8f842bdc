# F106: a node gave away the space that it needed

**Status.** Open. One attempt passed the reproductions but was not merged, because it had no independent check and an
earlier state of it hung `TestStoreNearItsLimitStaysWithinIt`. The fix and the tests below describe that attempt, and
are not in the code. `test/knownissues/scripts/storage` shows the bug.

Found by a model acting as an independent tester.

- **Symptom.** While a growing file kept the volume full, overwrites of equal size stopped after some seconds.
- **Cause.** The size of a new segment follows the available space, so the node removed its files as oversized, and the other
  program took their blocks. It also took the block that each replacement of the manifest freed. Requests could use the last
  segment before compaction had copied anything, and large values relied on extending a file.
- **Fix.** On a nearly full volume the node reuses files of any sufficient size, and exchanges the manifest with its previous
  version (`RENAME_EXCHANGE`). It compacts first if a request would leave less than 1.25 segments. New files hold the largest recent
  batch, and an extension is at most a quarter of a file, or 64 KiB.
- **Failed attempts.** Forcing compaction whenever fewer than nine files fit in the free space deadlocked a volume of 1 MiB. Copies
  that moved to the next segment were copied twice, so a pass took two files and freed one; the committer now rotates first.
- **Left open.** A request that is larger than every prepared file still waits for free space, and blocks the commits behind it.
  A restart needs one free block once `reserve` has been used.
- **Cost.** On a full volume, a write can wait for a pass over all segments. Values above 256 KiB can leave up to half of a small
  segment unused.
- **Tests.** `storage.TestF106OverwritesContinueWhileAnotherProgramTakesAllFreeSpace`, and
  `knownissues.TestF106RequestAboveTheSegmentSizeCommitsOnAFullVolume`.
