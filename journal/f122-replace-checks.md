# F122: `replace` refused a dead member and accepted a small node

Found by a model acting as an independent tester.

| Symptom | Cause | Fix |
|---|---|---|
| After a member had restarted at a dead member's address, `replace` told the operator to stop the live one. | It took the first member with the address. | It prefers the member that does not answer there. |
| A node with 256 KiB replaced a member with 5 MB of records. | A peer above its own limit did not report that limit, and disabled the check. | The status includes the limit. |

With peers of release 0.3.0 above their limits, the new node must now have memory for all records.

The tests are `TestF122Replace*` in `internal/admin`.
