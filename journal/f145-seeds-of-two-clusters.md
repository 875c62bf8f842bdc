# F145: Seeds of two clusters were accepted

**Found by:** A model acting as an independent tester.

**Symptom:** If a new cluster reused addresses of an old one, half of the commands with a seed of each answered from the
old one.

**Cause:** The check skipped every seed that the first directory listed.

**Fix:** Up to five listed seeds are asked too. A seed that is silent for 100 ms, or for as long as reading the
directory took, is still not checked.

**Cost:** Up to five further connections per `Dial`, and about 100 ms if one of those seeds is paused.

**Tests:** `simulation.TestF145SeedOfAnotherClusterAtAMemberAddressIsRefused`.
