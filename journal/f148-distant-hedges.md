# F148: A long round trip delayed hedges

**Found by:** A model acting as an independent tester.

**Symptom:** With a round trip of 28% of the timeout, one paused member failed a write.

**Cause:** The fix of F95 took any round trip above 100 ms for a queue, and let the hedge wait for half of the timeout.

**Fix:** Until calls time out, a hedge leaves time for four round trips of the baseline, which is the round trip without
a queue.

**Failed attempts:** Leaving time for the average round trip brought the collapse of F95 back. So did a baseline that
rose during an overload.

**Cost:** The baseline rises by 25 ms per second, so a route that becomes much longer counts as a queue for some
seconds.

**Tests:** `simulation.TestF148PausedMemberFailsNoWriteOverALongRoundTrip`.
