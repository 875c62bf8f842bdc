# F207: `reclaim` reported more shards than exist

**Found.** By a model acting as an independent tester. After an unfinished cycle, it printed 32 shards for a cluster of
16.

**Cause.** It added the shards of the repeated cycle to those of the new one.

**Fix.** The cycles of one run count each shard once.

**Cost.** None.

**Test.** `reclamation.TestF207ShardOfTwoCyclesCountsOnce`.
