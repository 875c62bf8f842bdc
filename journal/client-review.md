# Review of the client's data path

A model that had not written them read the protocol state machine, the event loops, the public client, the repair of
abandoned groups, and the gateway's delayed writes and same-name runs. Each defect got a failing test before its fix.

| Defect | Evidence | Fix |
|---|---|---|
| A sent write that met a raised fence matched `ErrUnavailable`, which means *not applied*, as well as `ErrUnknownOutcome`. | Message trace of R26 | The cause wraps no sentinel. |
| During a move, a write-back counted with the value length of the last group, which may lack the name. | 576 reads of 32 KiB produced a request of 14.7 MB. The limit is 6 MiB. | It counts with the stored value. |
| After a long outage, 16 batches in backoff filled the window, so new operations waited for a timer of up to 10 s. | Scripted network with a timeout of one hour | The batch that fills the window does not back off. |
| `PutMany` started a request for each timestamped entry of one name, even after its timeout. | 10,000 entries without a quorum | The remaining entries fail at once. |
| `group add` chose to remove a group without shards whose members had exchanged addresses. | Unit test of the decision | Only nodes of other groups count as foreign. |

Removing the backoff altogether would have fixed the third defect too, but waiting clients would then keep an
overloaded node overloaded. One batch per full window retries at the fixed rate instead.

## Known limits

- The removal of an abandoned group skips the draining step of R12, because the group has no quorum to drain. If three
  of its members in fact run at addresses that the directory does not have yet, a concurrent move could still reach it.
- A `SETAT` that has expired and is pipelined behind a newer one of the same name gets the reply 0 and not the error.
  Neither is applied.
- `PutMany` needs one round for each timestamped entry of one name. The gateway needs two for a whole queue.

## One quorum engine

Control requests (`cluster.Gather`) and the event loops share the counting of R15 and the ranking of package `health`.
A scan therefore starts with the three members that get stores first, and hedges at once after a failure. The retry
timers stay separate: a control request is a blocking call per member, while a batch is a frame in an event loop, so one
scheduler for both would be larger than the two.
