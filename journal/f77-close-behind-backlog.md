# F77: flow control hid a client's close

**Found by** a model acting as an independent tester.

**Symptom.** A pipelining client timed out, closed as documented, and wrote again elsewhere. Its old `SET`s then replaced the new
values: 251 of 2,950 with ioredis.

**Cause.** At 8 unanswered batches the gateway stopped reading. A FIN cannot overtake unsent data, so the connection looked open,
and input from the client's send buffer got new arrival times.

**Fix.** The `socketReader` empties the socket in every turn, into a queue of up to 4 MiB, so a close usually stays visible. If the
queue cannot grow, or a turn is over 200 ms late and finds 16 KiB, a backlog begins. Until the sender has caught up, all input
is as old as the backlog, and a write that finds a later one of another connection is refused.

A query misses a newer write that is still in flight, so a backlogged write's clock is the start of the backlog, but at most
`--timeout` before the present. That is below any write that can still be acknowledged, and above any that has timed out.

| Option, rejected by reasoning | Flaw |
|---|---|
| Refuse from the first backpressure, without a queue | Any short stall fails the concurrent writers of a hot name, which `TestHotRecordAndSlowGroupCauseNoRefusal` forbids. |
| Reply `OK` without storing | If the higher counter came from a fast clock, an acknowledged write is lost. P2 must not depend on clocks. |
| Enlarge the kernel's buffer | `net.core.rmem_max` limits it, and it is in no budget. |
| End the backlog as after a pause (the first version) | On a slow link, 250 ms of waiting pass long before the send buffer is empty. |

**Cost.** A backlogged connection is refused the names that others have written since its backlog began. Queued input is copied
once more. If a write is abandoned before its timeout, stays invisible to a query, and its successor goes to a backlogged connection
within `--timeout`, the abandoned one can win. The gateway sees the same in that history as when the invisible write is the
newer one, and prefers the case that needs no fault.

**Tests.** `TestF77WriteIsRefusedAlthoughBacklogHidesFIN`, `TestF77BulkLoadWithRepeatedNamesSucceeds`,
`TestF77ClockOfDelayedInputIsBetweenConcurrentWrites`, `TestF77BacklogLastsWhileSlowLinkDeliversIt`, and the mutation
`gateway-ignores-backlog`.
