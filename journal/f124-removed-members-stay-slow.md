# F124: Removed members stayed slow

**Found by:** A model acting as an independent tester.

**Symptom:** `quoreg_member_slow` stayed 1 for the members of a removed group after their shutdown.

**Cause:** Only a reply ends an outage, and a group without shards gets no requests.

**Fix:** The diagnosis skips the groups that no placement names.

**Cost:** None.

**Tests:** `simulation.TestF124MembersOfARemovedGroupAreNotSlow`.
