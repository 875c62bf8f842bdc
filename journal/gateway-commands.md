# Commands for Redis tools, and users

## SCAN cursor

The cursor was a 64-bit name hash, which node-redis 4 rounds and phpredis 5 saturates. It is now the top 53 bits, so a
page must end where the low 11 bits are zero.

| Option | Result |
|---|---|
| A table of cursors in the gateway | Rejected. A cursor must stay valid on every gateway and across restarts. |
| Read on to the next boundary | Rejected. It doubles the round trips of every page. |
| Cut the page at the previous boundary | Chosen. About one name per page is read twice. If no boundary was passed, the page grows. |

Collisions in 53 bits are too rare to test, so the test uses a cursor of 4 bits.

## DBSIZE

The count is the sum over groups of the median `RecordCount` of a quorum. If a group is unavailable, `DBSIZE` fails,
because a migration tool takes a partial sum for the truth. A plain `INFO` omits the section instead: ioredis sends it on
every connection, and must still connect. Counts are shared among callers and start at most every 100 ms.

## SLOWLOG

Client libraries parse a fixed list of fields, so the phases go into a last argument. The first version named the member
whose reply ended the call. With a write that waited 528 ms for a paused member's query reply and then 8 ms for its store,
that was a healthy member. The entry now names the member that ended the longer phase.

## Cost of the rights check

Users are an immutable set behind one atomic pointer, which each command compares with its connection's copy.
`go test ./internal/gateway/acl -bench .` on 2 shared cores, per name:

| Patterns | Time |
|---|---|
| `allkeys`, or no users file | Under 1 ns |
| Three prefixes, of which the last matches | 13 ns |
| `~driver/*/position` by glob matching (first version) | 135 to 232 ns |
| The same as a prefix and a suffix | 9 to 12 ns |
| `~*/*/position`, which still needs glob matching | 141 to 164 ns |

A gateway on one core of a 32-core AMD EPYC was then saturated by
`quoreg bench --gateways ADDR --mode batch --rate 3000000 --max-backlog 100ms --duration 5s`, 7 times each way, alternately:

| Users file | Median operations/s | Range |
|---|---|---|
| None | 1,428,000 | 1,262,000 to 1,520,000 |
| Three prefixes | 1,362,000 (4.6% less) | 1,182,000 to 1,456,000 |

That is close to the limit of 5%, so the first 8 bytes of a prefix are now compared as one integer. In three alternating
runs on a busier machine, the three prefixes went from 19 to 25 ns down to 8 to 13 ns. The saturated run was not repeated.

## Real clients through faults

A driver that alternates between two gateways would hide a late write: its next report joins the same pipeline and
replaces it. The drivers of `test/clients` therefore stay on a gateway until it fails. Against 0.1.0, the test with plain
`SET` read 6 positions that went backward, with ioredis, node-redis and GLIDE.
