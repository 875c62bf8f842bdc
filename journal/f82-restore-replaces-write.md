# F82: a restore replaces an acknowledged write

Found by a model acting as an independent tester. A backup held timestamps that were 55 s ahead. During its restore,
acknowledged `SET`s and `DEL`s were replaced, and their names were not listed. So were timestamped writes that were older
than the saved ones.

## Cause

A restore queries a name, and then stores at the saved timestamp. A write that the query misses is ordered by its counter.

## Fix

The loader submits a timestamped record only when its timestamp is 5 s old: the default timeout of a write plus 3 s of
skew. A Put that the query misses has then begun after the timestamp, so its counter is higher. The time is the local
clock, limited to the range of a quorum's clocks. Timestamps that are over a minute ahead at that one reading are
omitted, so all waits together take at most 65 s. A backup that is older than that causes none.

`admin.TestF82RestoreKeepsAWriteBetweenItsQueryAndItsStore` completes a Put between the two phases on real nodes.

## Open: an older timestamped write

No fix is possible with registers. The manual asks that a restore leaves an earlier write with an older timestamp, and
that the same write is superseded if it comes later. So whichever is first stays. Two processes that each run one of
them and then a Get would agree on which was first. That is consensus, which reads and writes cannot solve while a
process may stop. If the two overlap, the later timestamp therefore wins, as it does for any two timestamped writes.

## Open: a Put whose clock is before the saved timestamp

It takes a writer whose clock error plus the duration of its Put exceed the age of the timestamp, so at least 5 s. No
order of tags removes that for all clocks: the Put must be above the restored timestamp T, T above a PutAt at T - 1, and
that PutAt above a Put with an earlier clock.

| Attempt | Result |
|---|---|
| A Put that finds the counter 0 takes at least the lowest clock of its replies minus 3 s. | Built, and not kept. It covers a slow clock but not a slow Put. It breaks the promise that members' clocks only cap a version: three fast members would give every new name a future version. |
| Raise the floor to the highest saved timestamp. | Not built. It needs the right to sign directory registers, and leads to a sweep, after which a repeated restore is refused. |

Both cases have a test in `test/knownissues/restore_test.go`.
