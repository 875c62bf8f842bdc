# F161: a refused `group add` left an active group of four

**Found.** By a model acting as an independent tester. `replace` and `group add` named the same spare node. `group add`
exited with 1, but its other four nodes formed a group, to which `rebalance` gave shards.

**Cause.** Only the first founder arbitrates between commands.

**Fix.** After a refusal, the command removes each group that has lost a founder to another group and holds no shard,
and names the nodes to wipe. If it is killed before that, `group remove` removes the group.

**Cost.** None.

**Test.** `admin.TestF161AddGroupThatLosesANodeLeavesNoActiveGroup`.
