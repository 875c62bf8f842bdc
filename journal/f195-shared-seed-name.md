# F195: commands failed while the first node of a seed name was paused

**Found.** By a model acting as an independent tester, with the Kubernetes seed `quoreg:7400`. `status` and `check-stop` exited
with 3, while `put` succeeded.

**Cause.** Commands that probe all nodes dialed each seed once. The fix of F40 covered only the reading of the directory.

**Fix.** Until a probe has found a cluster, they also read the directory in that way. That covers an empty first node too.

**Independent check.** A second model showed that the first fix failed with the default timeout of `status`, 1 s, which the test had
raised. The round now waits for that search.

**Cost.** Up to five further connections per seed name. If all named seeds are silent, the command fails after at least 2 s. The command still waits for the paused node until its timeout.

**Test.** `admin.TestF195StatusUsesEveryNodeOfASeedName`.
