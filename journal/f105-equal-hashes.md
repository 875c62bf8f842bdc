# F105: large values with one hash stop transfers

**Found.** By a model acting as an independent tester. Seven values of 1 MiB stop recovery, `backup` and `scan`.

**Cause.** A chunk never ends within one hash.

**Fix.** Open. Not attempted.

**Cost.** None yet.

**Test.** `test/knownissues/scripts/storage/f105_equal_hashes_block_recovery.py`.
