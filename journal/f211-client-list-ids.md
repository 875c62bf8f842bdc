# F211: CLIENT LIST refused several IDs

**Found by** a model acting as an independent tester.

**Symptom.** `CLIENT LIST ID 1 2`, which redis-py sends for a list of IDs, got a syntax error.

**Cause.** Each filter took one value.

**Fix.** `ID` takes all numbers that follow it, also in `CLIENT KILL`.

**Cost.** None.

**Test.** `TestF211ClientFilterTakesSeveralIDs`.
