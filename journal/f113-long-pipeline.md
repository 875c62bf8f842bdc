# F113: a long pipeline on one name timed out

**Found by** a model acting as an independent tester.

**Symptom.** 2,000 rounds of `SET`, `DEL` and `QUOREG.LOOKUP` on one name failed with "no quorum" in a healthy group.

**Cause.** These commands share no operation, and a plain write kept the deadline of its batch, so that it could not be applied
after its client had given up.

**Fix.** Since F130, an overdue write replaces no newer one. It therefore gets a new timeout, as reads do, unless its predecessor
timed out.

**Cost.** A write can be applied later than `--timeout` after it was sent. An overdue one is refused if another connection has
written its name meanwhile.

**Test.** `TestF113QueuedWriteGetsNewTimeoutOnlyIfItsNameIsAvailable`.
