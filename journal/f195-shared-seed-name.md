# F195: commands failed while the first node of a seed name was paused

**Found.** By a model acting as an independent tester, with the Kubernetes seed `quoreg:7400`. `status` and `check-stop` exited
with 3, while `put` succeeded.

**Cause.** Commands that probe all nodes dialed each seed once. The fix of F40 covered only the reading of the directory.

**Fix.** Until a probe has found a cluster, they also read the directory in that way. That covers an empty first node too.

**Cost.** Up to five further connections per seed name. The command still waits for the paused node until its timeout.

**Test.** `admin.TestF195StatusUsesEveryNodeOfASeedName`.
