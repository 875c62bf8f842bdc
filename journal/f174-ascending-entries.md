# F174: Ascending sizes of one name time out in a full group

**Found by:** A model acting as an independent tester.

**Symptom:** A `PutMany` with an overwrite that fits, followed by thousands of ever larger entries of that name, fails
with "no quorum".

**Cause:** The fix of F110 repeats the smaller entries after `ErrNoSpace`. Each round removes only the largest one.

**Fix:** Open, and not attempted. Sending the shortest entry after a refusal would take a few rounds, but needs state per
name across the requests of a call.

**Test:** `knownissues.TestF174FullGroupAcceptsAnOverwriteThatThousandsOfLargerEntriesFollow`, an expected failure.
