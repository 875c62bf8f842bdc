# F160: `group add` could not be repeated after a replacement

**Found.** By a model acting as an independent tester. After an interrupted `group add`, one new member was replaced.
The command then refused both the original and the current addresses.

**Cause.** It recognized an existing group only by its founders' addresses.

**Fix.** It also accepts the five current members of an active group.

**Cost.** None.

**Test.** `admin.TestF160AddGroupResumesAfterAMemberIsReplaced`.
