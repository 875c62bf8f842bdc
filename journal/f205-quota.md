# F205: a node does not see a disk quota (open)

**Found.** By a developer, with a simulated disk that reports free space and fails allocations with `EDQUOT`. The kernel at hand had
no quotas. On real processes, an injected `EDQUOT` of a write is retried and reported like `ENOSPC`.

**Symptom.** A store grows to its quota without being near a limit, and then refuses values that it has reserved. After a restart,
overwrites blocked in 4 of 23 random cases.

**Cause.** Every limit follows `statfs`, which omits the quotas of users and groups. The store keeps no headroom, and removes files
that it cannot replace with larger ones.

**Failed attempt.** The free space counted as 0 from an `EDQUOT` until a file could be created again. One of the 23 cases still
blocked, and 15 still refused a reserved value, because the store learns of the quota only when it has used it up. Reading the quota
with `quotactl` would avoid that, but could not be tested.

**Workaround.** With `--max-disk-bytes` at 80% of the quota, all 24 random cases passed.

**Tests.** `storage.TestF205*`, expected failures.
