# F84: an interrupted restore replaces a later one

Found by a model acting as an independent tester. The last stores of a restore reached two members before the group crashed.
A newer backup was restored on the other three, and read. When the two returned, values reverted to the older backup.

## Cause

Two Restores had the same counter and sequence, so the hashes of their values ordered them.

## Fix

The tag holds the median clock of the query's replies, so a Restore outranks those that were abandoned before it began.
The counter stays the sweep, because the mutation `restore-at-floor` shows that a higher one replaces Puts.

- With the counter 0, which no Put has, the sequence is that clock. This also outranks the tags of earlier releases.
- Otherwise the sequence must stay 1. The writer ID holds the clock in milliseconds and 21 bits of the hash. Two different
  values share a tag only if their loads query one name in the same millisecond, and then once in 2 million cases.

A second tester then interrupted a restore of each backup, and repeated the newer one. That found its own value and kept
its tag, so the older backup still won. A Restore that reads its value at the tag of a Restore now stores it again with a
new one. The cost: a repeated `restore` or `import` writes the names that it used to only read.

No format changes. Tests: `abd.TestF84RestoreOutranksAnEarlierRestore` and
`abd.TestF84RepeatedRestoreOutranksAnAbandonedRestore`, with the mutations `restore-ignores-clock` and
`repeated-restore-keeps-tag`.

## No fix

If the interrupted restore has a timestamp T for a name and the later one has none, the first still wins. The later one
would have to be above T, T above a PutAt at T - 1, and that PutAt above every value without a timestamp. No order of
tags does that. Storing first without the timestamp and then with it would let older reports replace values that were
already read. `test/knownissues/restore_test.go` shows the case.

Of two restores that overlap on a name, both can report success, and the later query wins. Letting only the first
succeed is consensus, and neither backup format says which backup is newer.
