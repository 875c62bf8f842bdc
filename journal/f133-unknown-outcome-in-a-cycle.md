# F133: a cycle gives a write an unknown outcome

**Found.** From the manual and earlier journal entries. It affects Creates and timestamped writes despite a quorum.

**Cause.** The fence passes a write that has been sent (R26).

**Fix.** Open. Not attempted.

**Cost.** None yet.

**Test.** `simulation.TestF133CreateThatOutlastsACycleSucceeds`.
