# F122: a removal could not be repeated after a crash in its last step

**Found.** By a model acting as an independent tester. After a crash of all hosts, only the group's own members had
stored `removed`. Their supervisor kept them stopped, and `group remove`, `rebalance` and `check-stop` failed
permanently.

**Cause.** Every removal needed a quorum of the group.

**Fix.** If that quorum is missing and no placement names the group, the command uses the variant of R12 for a group
without a quorum. A first attempt stored `removed` at the other groups first. It failed its test: while another group is
silent, the command exchanges its directory with the seeds, which can be members of the removed group.

**Cost.** The repetition waits for one `--timeout` first.

**Test.** `admin.TestF122RemovalFinishesWithoutTheDrainedGroup`.
