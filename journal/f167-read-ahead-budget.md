# F167: connections that waited for a failed group gave healthy ones a backlog

**Found by** a model acting as an independent tester.

**Symptom.** While 36 connections had 4.4 MB each for a group without a quorum, 47% of the `SET`s of two other connections, in pipelines
of 90 KB for a healthy group, were refused.

**Cause.** The fix of F77. The waiting connections filled the half of the input budget that is for reading ahead, so any other
connection with more than one chunk of input got a backlog.

**Fix.** Input that the parser can take without waiting for replies, up to 512 KiB, may use a further quarter of the budget.

**Cost.** That quarter is no longer reserved for incomplete commands. A longer pipeline still gets a backlog in that situation (F159).

**Test.** `TestF167ShortPipelineGetsNoBacklogWhileOthersFillTheReadAheadBudget`.
