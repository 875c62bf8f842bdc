# F151: F79 remained in a group with mixed releases

Found by a model acting as an independent tester of the fix of F79. With upgraded survivors and three empty nodes of release
0.3.0, one run of several lost every value.

## Cause

From the code: an old node reports no freed sweep, which counted as all of them. It also marks nothing, and once it was trusted,
the survivors could recover from it and free their void values.

## Fix

A missing report counts as none, and `group recover` refuses to force a group with both kinds of node. The cost is an upgrade of
the remaining nodes first. Five old nodes still have F79.

## Test

`TestF151ForcedRecoveryRefusesMixedReleases` in `internal/admin` covers the check.
