# `group add --dry-run` could remove an abandoned group

**Found.** By a model, from the code. A test then confirmed that the next directory exchange publishes the removal.

**Cause.** The dry run merged the state `removed` into the directory of its connection, without the checks of R12. Its later
requests exchange that directory with a node that is slow, has restarted or refuses them.

**Fix.** The dry run applies the removal only to the copy from which it plans.

**Cost.** None.

**Test.** `admin.TestDryRunOfAnAdditionPublishesNoRemoval`.
