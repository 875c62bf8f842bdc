# Threshold registers could outgrow a frame

**Found.** By a model, from the arithmetic of the limits. It was not observed on a running cluster.

**Cause.** Threshold registers are never removed. With 16,384 shards, the registers of all blocks and one owner per shard take
6,668,117 bytes, and a frame holds 6,291,456. A new client could then not fetch the directory. That needs thousands of cycles
that skip different shards, and moves of most shards. The default of 4,096 shards stays below 2 MB.

**Fix.** Above 8,192 shards, a cycle selects, skips and stops pairs of shards, which halves the registers that it can create. Only
the boundaries between owners still give single shards a register.

**Rejected.** Removing superseded registers, because the digests of 0.3.0 would then differ forever.

**Cost.** In such a cluster, a cycle also marks the values of one neighbor of each shard with tombstones.

**Test.** `reclamation.TestThresholdsOfTheMostShardsFitInAFrame`.
