# Merged and delayed commands (R7, R24)

## A Delete that stood for a Put (F49)

`SET x`, `GET x`, `DEL x` ran as one Delete, which in a full group completes as a Get. The options were a flag that makes
such a Delete fail, or ending the run before a final `DEL`. The second needs no protocol state, and costs one more
operation only for that sequence.

The same kind of fault had three more cases. A refusal for lack of space failed every command of its run. So did a
refusal by R24, reads included. A queued timestamped write below the fence got 0 in place of `EXPIRED`.

## The arrival time of a closed connection's command (F51)

The kernel's timestamp is only an upper bound, because coalesced segments take that of the last one. R24 now uses the
start of the last complete poll that did not report the socket. The listener is in the same poller, and the heartbeat
causes a poll every 25 ms.

That earlier time makes a connection's own writes look like later writes. The first rule raised the time to the
connection's highest counter. It fails for `SET unrelated`, `DBSIZE`, `SET k old`: the first write gets the FIN's
timestamp as its counter, which hides the later write of `k`. The mutation `gateway-ignores-lower-counters` is that rule.
A map from names to counters would cost an insertion per write. The connection instead keeps the set of its counters,
about one per read, and repeats a refused write whose query found one of them.

The first test sent the FIN at once, and on an established connection the old release then refused the write. The test
now waits 70 ms. None of these options was measured for speed.
