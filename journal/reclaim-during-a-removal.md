# `reclaim` failed during a group removal

**Found.** By a model, from the code.

**Cause.** The command lists the groups once. If one was removed before its cycle began, the request for its status failed with
"directory changed", and the request for its clocks timed out.

**Fix.** Both requests end when the group is removed. The command then reclaims the same shards with the clocks of their new owners.

**Cost.** None.

**Test.** `simulation.TestReclaimFollowsTheShardsOfARemovedGroup`.
