# F158: the commit marker can take the last free block

**Found.** By a model acting as an independent tester. With `reserve` used up and one free block, upgraded nodes stayed
in recovery.

**Cause.** The new file `commit` takes the block that the metadata needs.

**Fix.** Open. Not attempted.

**Cost.** None yet.

**Test.** `test/knownissues/scripts/storage/f158_upgrade_on_full_volume.py`.
