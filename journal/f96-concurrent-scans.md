# F96: Concurrent scans failed with "no quorum"

**Found by:** A model acting as an independent tester.

**Symptom:** With all members serving, half of the concurrent scans of one client failed.

**Cause:** All scans share one connection per node, which silently dropped the replies beyond 4 MiB. A call noticed that
only at the timeout of its scan.

**Fix:** A connection carries four transfers at a time. Nodes refuse a reply that does not fit, and a barrier detects a
silent loss within 400 ms.

**Cost:** Further scans wait for their turn.

**Tests:** `simulation.TestF96*`.
