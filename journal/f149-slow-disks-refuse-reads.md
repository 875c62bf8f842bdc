# F149: Slow disks refused reads

**Found by:** A model acting as an independent tester.

**Symptom:** While three disks were too slow for the writes, most reads failed with `OVERLOADED`.

**Cause:** The fix of F95 applied one limit to all operations of a group.

**Fix:** Reads are limited only after a timeout of a query, and while queries are slow.

**Cost:** None.

**Tests:** `simulation.TestF149SlowDisksRefuseNoReads`.
