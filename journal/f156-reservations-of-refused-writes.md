# F156: refused writes make deletes of absent names fail

**Found.** By a model acting as an independent tester. At the soft limit, 7% to 10% of such deletes got "no space" while
another client's writes were being refused.

**Cause.** A node reserves capacity for writes that the coordinator then refuses, and only time releases it. Since the
fix of F91, such a delete needs capacity.

**Fix.** Open. Not attempted. The fix of F91 stays, because the delete was acknowledged without being stored before it.

**Cost.** None yet.

**Test.** `test/knownissues/scripts/storage/f156_refused_sets_make_deletes_fail.py`.
