# F148: A long round trip delayed hedges

**Found by:** A model acting as an independent tester.

**Symptom:** With a round trip of 28% of the timeout, one paused member failed a write.

**Cause:** The fix of F95 took any round trip above 100 ms for a queue, and let the hedge wait for half of the timeout.

**Fix:** Until calls time out, no hedge is withheld if the timeout is below four times the baseline, which is the round
trip without a queue. `f95-resend-collapse.md` has the rule for the other hedges.

**Failed attempts:** Leaving time for the average round trip brought the collapse of F95 back. So did a baseline that
rose during an overload.

**Cost:** The baseline rises by 25 ms per second, so a route that becomes much longer counts as a queue for some
seconds.

**Tests:** `simulation.TestF148PausedMemberFailsNoWriteOverALongRoundTrip`.
