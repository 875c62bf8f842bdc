# F185: Dial failed with the most distant deadline

**Found by:** A model acting as an independent tester.

**Symptom:** With `context.WithTimeout(ctx, math.MaxInt64)`, `Dial` failed at once with a negative timeout.

**Cause:** The fix of F111 added 2 s to the time until the deadline, which overflowed.

**Fix:** That time is limited to a year.

**Cost:** None.

**Test:** `cluster.TestF185ConnectAcceptsTheMostDistantDeadline`.
