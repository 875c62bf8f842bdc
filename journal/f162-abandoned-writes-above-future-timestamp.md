# F162: abandoned writes above a future timestamp outranked a later one

**Found by** a model acting as an independent tester.

**Symptom.** A name has a timestamp T ahead of the clocks. Several `SET`s reach only two members and are abandoned. A later Put
through the other three is acknowledged, and the name reverts when the two return.

**Cause.** Above the clock, R2 only adds 1. The abandoned writes saw each other and got T+1 and T+2, and the Put got T+1.

**Fix.** A Put or Delete adds 1 only to a counter that the clocks have reached or that a quorum holds. Otherwise it first writes
back the highest version, as a Get would. Every later write then reads at least that counter, gets at least the same one, and wins
a tie by its sequence, which is its clock. No tag changes, so the order between releases is the same. A coordinator of 0.3.0 can
still abandon such a chain.

| Rejected option | Counterexample, in which one abandoned write suffices |
|---|---|
| Above the clock, keep the counter of a plain write, and exceed its sequence. | A quorum has T+1. A coordinator of 0.3.0 abandons T+2, and the later Put keeps T+1. Also, unique tags require the writer to keep the raised sequence, so one fast clock spreads to other writers and names. |
| Keep the counter only if the writer's own sequence is higher. | A write that began just before T+1 and queried after it gets T+2, and is abandoned. The later Put keeps T+1. |
| Keep the counter only if the replies differ. | A quorum has T+1, and T+2 is abandoned. The later Put finds T+1 in one of its three replies, and keeps it. |
| Above the clock, use the clock plus a minute. | Once T has passed, a Put that sees only T uses the plain clock. A name that is rewritten also stays ahead forever. |
| With five replies, exceed only the median. | A Put no longer outranks an abandoned PutAt that it has seen. |

**Cost.** A write whose replies differ, or whose shard is moving, takes a second query and usually a write-back if the highest
counter is ahead of both its own clock and the members' clocks. That needs a future timestamp or a third party's fast clock.

**Tests.** `TestF162PutOutranksWritesAbandonedAboveFutureTimestamp` in the simulator, `TestF162…` in `abd`, and the mutation
`counter-exceeds-unconfirmed-future`.
