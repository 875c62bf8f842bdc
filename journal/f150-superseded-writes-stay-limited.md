# F150: The congestion limit never ended

**Found by:** A model acting as an independent tester.

**Symptom:** A gateway that only replayed old timestamped writes kept refusing them after its link had recovered.

**Cause:** The fix of F95 raised the limit only for operations without an error, and `ErrSuperseded` is one.

**Fix:** Every operation that ends before its deadline raises the limit.

**Cost:** None.

**Tests:** `simulation.TestF150SupersededWritesEndTheCongestionLimit`.
