# F77: flow control hid a client's close

**Found by** a model acting as an independent tester.

**Symptom.** A pipelining client timed out, closed as documented, and wrote again elsewhere. Its old `SET`s then replaced the new
values: 251 of 2,950 with ioredis.

**Cause.** At 8 unanswered batches the gateway stopped reading. A FIN cannot overtake unsent data, so the connection looked open,
and input from the client's send buffer got new arrival times.

**Fix.** A write gets its arrival time as its clock only if its client is known to have been connected at that time.

- The `socketReader` empties the socket in every turn, into a queue of up to 32 MiB, so a close stays visible. [F165](f165-close-behind-receive-window.md)
  covers the time between two turns.
- If the queue cannot grow, a backlog begins. Until the sender has caught up, all input is as old as the backlog, and a write that
  finds a later one of another connection is refused.
- A query misses a newer write that is still in flight. But the queue is longer than the sender's buffers, so the FIN arrives before
  the input that followed the close is parsed. Once the client has closed, input of a backlog waits until it has been queued for 2 s,
  or `--timeout` if that is less. A write that began before it arrived is then visible, or has timed out.
- A Create has no counter. A `DEL` of a closed connection is therefore refused once it has been queued for 200 ms, if its name exists. During a backlog, a
  `DEL` is refused if it finds a Create that the gateway does not know to be its connection's own or an earlier one. Independent
  testers showed both cases.
- A queued write waits while a saturated link may hide the close ([F165](f165-close-behind-receive-window.md#slow-links)). So does the
  input of a backlog, until 4 MiB have followed it or half of `--timeout` has passed.

**Failed attempt.** The first version gave every backlogged write the start of the backlog as its clock. A tester showed that older
writes then replaced it, with no fault. The gateway sees the same whether the write in flight is the older or the newer one, so no
clock is right for both. The second version refused the input of a backlog after a close. That is always safe, but a tester showed that
`nc -N` then lost 43% of a load of 60 MB, with no fault and no other writer.

| Option, rejected by reasoning | Flaw |
|---|---|
| Refuse from the first backpressure, without a queue | Any short stall fails the concurrent writers of a hot name, which `TestHotRecordAndSlowGroupCauseNoRefusal` forbids. |
| Reply `OK` without storing | If the higher counter came from a fast clock, an acknowledged write is lost. P2 must not depend on clocks. |
| Enlarge the kernel's buffer | `net.core.rmem_max` limits it, and it is in no budget. |
| End the backlog as after a pause (the first version) | On a slow link, 250 ms of waiting pass long before the send buffer is empty. |

**No fix.** Behind a backlog, an abandoned write arrives after the newer one has begun, and can replace it if no query finds that
one yet. The gateway cannot order the two by a clock, and cannot refuse, as the failed attempts show. It can only wait, which does not
cover these cases.

| Case | Why no wait covers it |
|---|---|
| Over 32 MiB follow the write. | The kernel's buffers are smaller, so a library or proxy held the write after the client gave up. That is F130. |
| Other connections have used up the input budget. | The close is behind input that the gateway cannot hold, so it must run that input to see the close. Waiting 2 s per read would limit a connected client to 32 KiB per second. |
| The newer write takes longer than the wait. | Its writer chooses its deadline, and may be paused after its query, so it can exceed any wait. Until it is stored, the nodes reply as if it did not exist. |

**Cost.** See [F159](f159-backlog-refuses-healthy-writes.md). A load that half-closes during a backlog takes up to 2 s
longer, and a long pipeline of `DEL`s must not half-close. Queued input is copied once more.

**Tests.** `TestF77…` in `test/gateway` and `internal/gateway`, and the mutation `gateway-ignores-backlog`.
`TestF77AbandonedWriteBehindBacklogYieldsToWriteThatTakesLong` is expected to fail.

A unit test catches that mutation. On real processes, the mutant usually takes the link for saturated, and refuses the write after half
of `--timeout`. The rule is still needed if the last reads before the backlog had short segments: with paced writes of 30 KB, the mutant
lost an acknowledged write in 1 of 4 runs, and the product in 0 of 2. That test was too unreliable to keep, and a variant never failed.
