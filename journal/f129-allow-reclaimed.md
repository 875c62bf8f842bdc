# F129: `--allow-reclaimed` brings deleted names back

A model that reviewed the journal and the manual listed this. Both parts stay open, and occur only with the flag. Without
it, the command refuses a swept shard.

## A deleted name returns

After a sweep, a name that was deleted and one that was never written have the same state on every member. The flag
asks to store the second, so it also stores the first. Telling them apart takes memory for every name ever deleted, which
is what reclamation frees. A filter of bounded size fills up, and then refuses every name, as the default does already.
No fix is possible.

Test: `TestF129AllowReclaimedKeepsADeletedNameAbsent` in `test/knownissues`.

## A value that a Get has returned is replaced

A Restore's query finds nothing in both of these executions, where p < t < sweep:

1. A Create of a swept tombstone at t is delayed. The Restore must be above t, or an empty value replaces the restored one.
2. A Get is writing back an abandoned Put at p. The Restore must be below p.

Both records can be in flight and on no member, so asking all five does not tell the executions apart. No tag suits both.
The mutation `restore-at-counter-zero` is the other choice: it loses a value whose restore has succeeded, while the present
rule replaces only a Put whose outcome was unknown.

Test: `reclamation.TestRestoreOutranksAbandonedPutBelowTheSweep`.
