# F147: A selective SCAN never advanced

**Found by:** A model acting as an independent tester.

**Symptom:** With a round trip above 1/16 of the timeout, each `SCAN` with a selective `MATCH` failed.

**Cause:** A page reads up to 16 chunks under one deadline, and discarded them at that deadline.

**Fix:** The deadline ends the page with the chunks that have been read.

**Cost:** None.

**Tests:** `simulation.TestF147DeadlineShortensAPageOfASelectiveScan`.
