# F172: A paused node failed Dial and Scan with short timeouts

**Found by:** A model acting as an independent tester.

**Symptom:** With two members paused, half of the calls of `Dial` failed at a timeout of 90 ms, and every scan below 25 ms.

**Cause:** Further nodes were asked only after a fixed 100 ms and 25 ms.

**Fix:** Both delays are at most a quarter of the timeout.

**Cost:** Short timeouts contact more nodes.

**Tests:** `cluster.TestF172*`.
