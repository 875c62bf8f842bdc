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

**Cost:** One list entry per request. A lost frame takes one more round trip. An overloaded client returns
`ErrOverloaded` where it timed out.

**Tests:** `simulation.TestF95*` and `transport.TestF95OutputOfAllConnectionsIsBounded`.
`TestF95SilentlyDroppedFramesAreSentAgain` guards the resends, and passes without the fix too.

## Operations waited for a paused member

**Cause:** In a slow group, the first fix withheld a hedge for three average round trips of silence, and for the whole
timeout once calls were refused. With a round trip of 200 ms and two members paused, a Get took 1,020 ms.

**Fix:** A common queue delays all members alike, and one of three queried members answers while two are paused. A query
is hedged as soon as a member is later than those that have answered it. That needs no average. Stores are always hedged.

**Failed attempt:** Counting every member's silence from its last reply cost a further round trip under load, because
replies of the paused member were still in transit.

**Cost:** Above a round trip of 180 ms, a hedge leaves later than in 0.3.0, which hedged every request after 202 ms. A
simulated Get that meets a pause takes 620 ms with a round trip of 280 ms.

**Test:** `simulation.TestF95SlowGroupDoesNotWaitForAPausedMember`.

## Many clients with few calls each

**Symptom:** At twice the capacity from 32 simulated clients, no call succeeded, and failures went on for up to 20 s after
the load fell. So it was for one client at five times the capacity of a link with a single queue.

**Cause:** A timeout counted only if replies had been slow before it, and a queue of one call cannot be halved. The state
also ended while requests that had timed out still filled the link.

**Fix:** A timeout and a slow reply count in either order. A small queue separates its calls by an interval. A refusal for
the backlog extends the state, and restarts the limit from one call. Exempt reads no longer count toward the limit of
writes, which replaces a special case of the limit's end.

**Failed attempts:** The first version took repeated stalls for an overload, and refused calls for up to 6 s after them,
whatever the timeout. It failed 47 of 10,000 simulator seeds, and a model acting as an independent tester showed it on a
gateway. An empty probe now ends the state if it finds no queue. Halving the interval after a prompt success, instead of
ending it, doubled the time to recover.

**Cost:** Up to five empty frames per overload event. The interval was replaced by the probes below.

**Tests:** `simulation.TestF95OverloadByManyLowRateClientsCompletesWorkAndEnds`,
`TestF95SevereOverloadOfASingleQueueCompletesWork`, `TestF95ExemptReadsDoNotKeepWritesRefused` and
`TestF95RepeatedStallsRefuseNothing`.

## Waves, and hundreds of clients

**Symptom:** 32 simulated clients at twice the capacity completed as little as 15% of it in 8 s, so the test of a fifth passed only by
the phase of a wave. With 150 clients, nothing succeeded for about 30 s.

**Cause:** A client with one call per second learned of the queue only from a timeout, and a prompt success ended its interval. All
clients then returned together. Each waiting client also synced its directory five times per second over the same link (see F109).

**Fix:** Instead of waiting for an interval, a call waits for an empty request, and is refused if that is late. The measurement is
thus as old as one round trip, whatever the rate of the client. `docs/internals/pacing.md` has the rules.

These are successes in percent of the capacity at twice that load, from 12 s to 64 s, in two or three seeds. Both columns have the fix of the syncs.

| Clients | Interval: worst 8 s | Probes: worst 8 s |
|---|---|---|
| 32, Get | 16 to 24 | 29 to 37 |
| 32, Put | 45 to 48 | 50 to 54 |
| 150, Get | 0 to 14 | 10 to 14 |
| 150, Put | 0 to 7 | 7 to 37 |

**Failed attempts:** Prolonging the probes at every late one completed about 90% of the capacity, but would refuse calls forever under a
delay that they do not cause. A tolerance that grew with time halved the successes. Probes from the first event on shortened the initial
gap by 4 s, but any timeout on a busy machine would start them. An interval after each slow success only shifted the waves.

**Regression:** A probe went only to the members that had answered. If one of them had paused since, calls waited for it, and its reply
counted as an overload seconds later. A model acting as an independent tester showed that with moving pauses. A probe now goes to all members,
and is dropped once a later request has a quorum (`TestF95MovingPausesRefuseNothing`).

**Open:** The requests from before the limits must drain first, which takes 150 clients 8 to 16 s. A queue that exceeds the silence
timeout of the connections delivers no late reply, and so looks like an outage. With 150 clients behind one unbounded queue or at four times the
capacity, and with 400 clients, almost nothing succeeded for a minute. In the first and the last case, failures continued for the 14 s that were
observed at half the capacity. The simulator's silence timeout is 3 to 6 s, whereas acknowledged requests get 15 s on a real network. Limiting
calls on silence alone would refuse them in every outage. `TestF95OverloadThatSilencesConnectionsCompletesWork` is the expected failure.

**Cost:** A further round trip per call for up to twelve timeouts after an overload. In that time, a delay that varies by over 100 ms or
exceeds a quarter of the timeout refuses calls that could succeed, and so does a silent quorum.

**Tests:** `simulation.TestF95OverloadByHundredsOfLowRateClientsCompletesWork` and
`TestF95OverloadByDozensOfClientsCompletesWorkThroughout`. `TestF95ProbesDoNotWaitForPausedMembers` and
`TestF95RefusalsEndUnderAStandingDelay` guard the probes.

## Large reads on many cores (open)

The case of 200 readers of 1 MiB and nodes of 256 MiB passes on two cores, with a peak of about 170 MiB. On 32 cores, nodes were killed in 2 of 2
runs, and in one run each of 5361f28 and 0.3.0. The cause was not investigated, and the workarounds were not tried there. It has no expected
failure, because it does not show on the two cores of CI.

**Later.** The [send window](send-window.md) has replaced these limits. The expected failures of the simulator are ordinary tests now.
