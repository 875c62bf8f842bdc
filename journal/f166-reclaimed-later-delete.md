# F166: a waiting SET brought back a name whose later tombstone was reclaimed

**Found by** a model acting as an independent tester.

**Symptom.** A `SET` waited in a gateway for 27 s behind commands for a failed group. Its client gave up, another deleted the name, and a
cycle reclaimed the tombstone. The `SET` was then applied.

**Cause.** R24 recognized a later write only by the counter that the query found.

**Fix.** If the query finds no counter and the shard's sweep is above the earliest arrival of the command, that counts as a later write.

**Cost.** A write that has waited for longer than the minimum age of tombstones is refused for an absent name if a cycle has passed.

**Tests.** `TestF166ReclaimedDeleteCountsAsLaterWrite`, and the mutation `later-write-ignores-sweep`.
