# F166: a waiting SET brought back a name whose later tombstone was reclaimed

**Found by** a model acting as an independent tester.

**Symptom.** A `SET` waited in a gateway for 27 s behind commands for a failed group. Its client gave up, another deleted the name, and a
cycle reclaimed the tombstone. The `SET` was then applied.

**Cause.** R24 recognized a later write only by the counter that the query found.

**Fix.** If the query finds no counter and the shard's sweep is above the earliest arrival of the command, that counts as a later write.

**Regression.** A model that read the fix suspected refusals of names that were never written. With a sweep in the future, or a
gateway whose clock is behind by more than the minimum age, every `SET` of a half-closing client for a new name was refused, also
its retry. A sweep that the gateway had seen before the command arrived is now exempt, as a version is
(`admin.TestF166HalfClosingClientWritesNewNameBelowAFutureSweep`). With correct clocks, the refusal below cannot be narrowed: after
a sweep, a deleted name and one that was never written have the same state.

**Cost.** A write that has waited for longer than the minimum age of tombstones is refused for an absent name if a cycle has passed.

**Tests.** `TestF166ReclaimedDeleteCountsAsLaterWrite`, and the mutation `later-write-ignores-sweep`.
