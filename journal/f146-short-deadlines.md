# F146: Short deadlines never refreshed the directory

**Found by:** A model acting as an independent tester.

**Symptom:** A client with deadlines of 150 ms kept calling a removed group.

**Cause:** Only a request that was 200 ms old started a refresh.

**Fix:** The outage of a group, and the timeout of a control call, start one too, at most every 200 ms.

**Cost:** A refresh can start earlier in an outage.

**Tests:** `simulation.TestF146ShortDeadlinesRefreshTheDirectory`.
