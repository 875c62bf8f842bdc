# F103: `check-stop` counted a member that cannot commit

**Found.** By a model acting as an independent tester. It approved a stop of two members while a third had a frozen disk
or no descriptors. Every write then failed.

**Cause.** It read only the state `serving`, and a node did not report a commit that never returns.

**Fix.** A node reports a commit that has run for 2 s like a lack of resources, in its status and /readyz. `check-stop`
does not count such a member as remaining.

**Cost.** A node is unready during such a stall. A frozen disk shows only once a write has reached it.

**Test.** `admin.TestF103CheckStopOmitsAMemberThatLacksAResource`, `admin.TestF103CheckStopOmitsAMemberWhoseDiskHangs`.

**Independent check.** A second model showed that the first fix took "no space left on device" for the refusal of
growth, and counted a member on a full volume (`wire.TestF103FullVolumePreventsCommits`).
