# F95: Resends kept an overload alive

**Found by:** A model acting as an independent tester.

**Symptom:** After a stall of 1.5 to 3 s, nothing succeeded while a load of a third of the link or the disks continued.
200 readers of 1 MiB got nodes of 256 MiB killed.

**Cause:** Every unanswered batch was sent again each 400 ms, with values from all five members. Nodes bounded their
output only per connection.

**Fix:** An empty barrier follows a late request, and only its earlier reply causes a resend. It works with the nodes
and relays of 0.3.0. A slow group gets no futile hedges, and calls that would time out are refused. A server bounds its
unsent output over all connections. `docs/internals/pacing.md` has the rules.

**Failed attempts:** Barriers alone passed the scripts, but in the simulator hedges kept a load of 75% from 8 clients at
no success. Withholding hedges only from backlogged members failed too, because a slow frame looks like silence. An
average of completed batches saw nothing once all batches expired, so late replies count as well. The first version
caused F148 to F150.

At twice the capacity from 32 simulated clients, whose loops make one or two Gets per second, no call succeeded, and
failures went on for about 20 s after the load fell. Each loop must learn of the overload from its own timeouts. That part
is open.

**Cost:** One list entry per request. A lost frame takes one more round trip. In a congested group, a request can wait
for a paused member for half of its timeout, or longer once calls are being refused. An overloaded client returns
`ErrOverloaded` where it timed out.

**Tests:** `simulation.TestF95*` and `transport.TestF95OutputOfAllConnectionsIsBounded`.
`TestF95SilentlyDroppedFramesAreSentAgain` guards the resends, and passes without the fix too.

**Review.** A model that read the code found that exempt reads alone could fill the limit, while each refused write
extended it. A refusal now extends it only within one timeout of an admission. This was not reproduced, and has no test.
