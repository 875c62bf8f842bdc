# F101: a removal fills its destination

**Found.** By a model acting as an independent tester. Reads, overwrites and `backup` of the moving shards then fail.

**Cause.** The reserve has no bound, and a read needs a write-back at the full destination.

**Fix.** Open. Not attempted.

**Cost.** None yet.

**Test.** `test/knownissues/scripts/admin/f101_remove_into_full_group_blocks_reads.py`.
