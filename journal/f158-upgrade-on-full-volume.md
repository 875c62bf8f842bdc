# F158: the commit marker took the last free block

Found by a model acting as an independent tester. The fix of [F93](f93-undecidable-case.md) caused it.

- **Symptom.** With `reserve` used up and one free block, upgraded nodes stayed in recovery. Also, after a rollback to 0.3.0, a repair
  there and a second upgrade, the old marker could name a higher batch than the directory had, and made an intact disk untrusted.
- **Cause.** The new file `commit` took the block that the metadata needs. Release 0.3.0 never resets the marker.
- **Fix.** The marker is created only if a block stays free, and every commit tries again until then. It names the generation of
  its segment, and is ignored if the manifest starts after that segment, as it does after any repair.
- **Rejected.** Taking the block from a segment looks like truncation to 0.3.0. Ignoring every marker whose segment is not listed
  would hide a rollback of the manifest and the segments.
- **Cost.** Until a second block is free, such a node detects damage to its last batch no better than 0.3.0. If all other files
  were deleted under 0.3.0, a remaining marker can still cause one recovery as an untrusted disk.
- **Tests.** `storage.TestF158FirstStartWithAMarkerLeavesTheLastFreeBlock` and `storage.TestF158MarkerFromBeforeARepairIsNoDamage`.
