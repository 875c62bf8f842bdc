# F187: `status` and the group alerts counted members that cannot commit

**Found.** By a model acting as an independent tester. With three frozen disks no write succeeded, while `status` and
`quoreg_group_tolerated_failures` reported two tolerated failures.

**Cause.** The fix of F103 covered only `check-stop` and `/readyz`. Heartbeats carried only the state.

**Fix.** Heartbeats carry the sender's failure, and both counts use `wire.Tolerance`. `group recover` still counts serving members,
because stalled disks have lost nothing.

**Cost.** Two optional fields of the heartbeat. A member of 0.3.0 sends none, so the metric counts it while it serves.

**Test.** `admin.TestF187MembersThatCannotCommitFormNoQuorum`.
