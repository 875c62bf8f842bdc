# F120: two replacements put three members on one host

Found by a model acting as an independent tester: two concurrent `replace` commands both exited with 0.

## Cause

Each checked the colocation against the directory, which shows a replacement only from step 2 of R16.

## Fix

A command announces its new nodes to a quorum, which returns those of other commands, and checks them all. Two quorums share a
member, so at least one command sees the other. A command that refuses withdraws its nodes. An announcement no longer counts
once its member has restarted, has been replaced or serves.

A directory register was rejected, because release 0.3.0 cannot parse a new kind. The announcements are in memory, so the check
can miss a pending replacement after the peers have restarted, or while they run that release.

## Cost

Two more round trips. Both commands may refuse; one succeeds when repeated.

## Test

`TestF120ConcurrentReplacementsColocateAtMostTwoMembers` in `internal/admin`.
