# F156: refused writes make deletes of absent names fail

**Found.** By a model acting as an independent tester. At the soft limit, 7% to 10% of such deletes got "no space" while
another client's writes were being refused.

**Cause.** A node reserves capacity for writes that the coordinator then refuses, and only time releases it. Since the
fix of F91, such a delete needs capacity. A node also grants or refuses all writes of one query together.

**Fix.** A query whose only writes are Deletes says so, and may reserve 80% of the free capacity, where others stop at 60%. A Delete
that is refused together with other writes repeats its query without them.

**Rejected.**

- No reservation for Puts at a node near its limit. It cannot know whether two other members are too, and the larger members of
  such a group would still reserve.
- No reservation for Deletes. A burst of long names could then fill the space that compaction needs.

**Cost.** One more query for such a Delete, and one flag in the request header, which 0.3.0 ignores.

**Test.** `simulation.TestF156RefusedPutsDoNotStopDeletes`. `TestF156TombstonesStopAtThePhysicalCapacity` checks the limit.
