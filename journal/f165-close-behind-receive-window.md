# F165: a short stall hid a close behind the receive window

**Found by** a model acting as an independent tester.

**Symptom.** A gateway did not read for 70 to 200 ms. A client sent 150 to 500 KB, timed out, closed, and wrote the name elsewhere.
The old `SET` then replaced that write, in 20 of 20 trials. On a busy machine it needed no injected fault.

**Cause.** Input beyond the receive window waits in the client's send buffer, and gets a new arrival time once the gateway reads. Only a
read that was 225 ms late accounted for that.

**Fix.** Any read of 16 KiB starts a `flowControlPeriod`, which lasts for as long as that input had waited. A sender that needs longer
to catch up is delayed more by its link than by the gateway.

- Input of the period counts as sent at its start, so the newer write is a later one for R24.
- If the client has closed, the start is also the write's clock, so a newer write that is in flight outranks it. If the read was over
  200 ms late, that clock would be too old, and the write is refused.
- If the read was over 2 ms late, a write that finds a later one waits after its query until the period ends
  or the close arrives. It keeps the counter of that query. A further stall of 25 ms prolongs the wait. Nothing is refused to a connected
  client.

**Failed attempt.** The first version deferred every write before its query. An independent tester showed that such a write then
replaced one that was made during the wait, while a slow link hid the close, and that a second stall used up the wait. The second still
deferred all writes of the period, for the choice of their clock, which did the same to their successors, Creates and `DEL`s.

**Limit.** A write in the middle of a pipeline that runs before the close has crossed the link can replace one that is in flight.
A third tester showed that a deferred write, or its successor, can also replace an acknowledged one, if a slow link still hides the
close when the wait ends (24 of 24 trials, and none before the fix). The fix stays, because the old bug needed no slow link. Refusing
the write if its name has changed again while the sender still transmits has not been tried. `test/knownissues` has the script.

| Option, rejected by reasoning | Flaw |
|---|---|
| Start a backlog at every late read | A busy gateway would fail the concurrent writers of a hot name. Even at 225 ms, `TestHotRecordAndSlowGroupCauseNoRefusal` failed once at a load average of 44, most likely for that reason. |
| Defer writes until the socket stays empty | It never does for a continuous sender. |

**Cost.** After a late read of 16 KiB, plain writes can take a second query and that much longer again, at most a quarter of `--timeout`. A large read takes two
more system calls, and a write that finds a later one takes one. The clock of a half-closing client's write behind 16 KiB can precede its
call by the length of the period. macOS has no arrival times, so nothing is deferred there.

**Tests.** `TestF165…` in `test/gateway` and `internal/gateway`, and the mutation `gateway-clock-follows-close`.
