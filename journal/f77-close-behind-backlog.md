# F77: flow control hid a client's close

**Found by** a model acting as an independent tester.

**Symptom.** A pipelining client timed out, closed as documented, and wrote again elsewhere. Its old `SET`s then replaced the new
values: 251 of 2,950 with ioredis.

**Cause.** At 8 unanswered batches the gateway stopped reading. A FIN cannot overtake unsent data, so the connection looked open,
and input from the client's send buffer got new arrival times.

**Fix.** The `socketReader` empties the socket in every turn, into a queue of up to 4 MiB, so a close usually stays visible. If the
queue cannot grow, or a turn is over 200 ms late and finds 16 KiB, a backlog begins. Until the sender has caught up, all input
is as old as the backlog, and a write that finds a later one of another connection is refused.

An independent tester then showed that a queued `DEL` of a closed connection removed a later Create, which has no counter. Such a
`DEL` is now refused once it has been queued for 200 ms.

**Failed attempt.** A query misses a newer write that is still in flight. The first version therefore gave a backlogged write the
start of the backlog as its clock, at most `--timeout` ago. The tester showed that older writes then replaced it, with no fault.
The clock is the arrival time again.

**Still open.** If the newer write is in flight during the query of the abandoned one, and the close is still hidden, the
abandoned one wins. The gateway sees the same as when the write in flight is the older one, so no clock is right for both.

| Option, rejected by reasoning | Flaw |
|---|---|
| Refuse from the first backpressure, without a queue | Any short stall fails the concurrent writers of a hot name, which `TestHotRecordAndSlowGroupCauseNoRefusal` forbids. |
| Reply `OK` without storing | If the higher counter came from a fast clock, an acknowledged write is lost. P2 must not depend on clocks. |
| Enlarge the kernel's buffer | `net.core.rmem_max` limits it, and it is in no budget. |
| End the backlog as after a pause (the first version) | On a slow link, 250 ms of waiting pass long before the send buffer is empty. |

**Cost.** A backlogged connection is refused the names that others have written since its backlog began. Queued input is copied
once more. The refusals last for as long as the backlog: `valkey-cli --pipe` with 24 MB over 50 names got about 2,200 for 6,000
writes while another client wrote 20 of those names. A long pipeline of `DEL`s must not half-close.

**Tests.** `TestF77WriteIsRefusedAlthoughBacklogHidesFIN`, `TestF77BulkLoadWithRepeatedNamesSucceeds`,
`TestF77WriteBehindBacklogOutranksOlderWrite`, `TestF77QueuedDeleteOfClosedConnectionDoesNotUndoCreate`,
`TestF77BacklogLastsWhileSlowLinkDeliversIt`, and the mutation `gateway-ignores-backlog`.
`TestF77AbandonedWriteBehindBacklogYieldsToWriteInFlight` and `TestF77OpenConnectionWithBacklogOverwritesEarlierWrite` are expected to fail.

**Review.** A model that read the code suspects that a closed client's DEL can still undo a newer Create if it waits in
the kernel behind 4 MiB of input, because its age counts from the socket read. This was not reproduced.
