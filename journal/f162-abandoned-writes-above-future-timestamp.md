# F162: abandoned writes above a future timestamp outrank a later one (open)

**Found by** a model acting as an independent tester.

**Symptom.** A name has a timestamp T ahead of the clocks. Several `SET`s reach only two members and are abandoned. A later Put
through the other three is acknowledged, and the name reverts when the two return.

**Cause.** Above the clock, R2 only adds 1. The abandoned writes see each other and get T+1 and T+2, and the Put gets T+1.

**Options.** None was built. Each has a counterexample in which one abandoned write suffices, where R2 is right today.

| Option | Counterexample |
|---|---|
| Above the clock, keep the counter of a plain write, and exceed its sequence. | A quorum has T+1. A coordinator of 0.3.0 abandons T+2, and the later Put keeps T+1. Also, unique tags require the writer to keep the raised sequence, so one fast clock spreads to other writers and names. |
| Keep the counter only if the writer's own sequence is higher. | A write that began just before T+1 and queried after it gets T+2, and is abandoned. The later Put keeps T+1. |
| Above the clock, use the clock plus a minute. | Once T has passed, a Put that sees only T uses the plain clock. A name that is rewritten also stays ahead forever. |

The first is worth building in a release that may change the order of writes between versions. Until then, do not mix timestamped
and plain writes on one name.

**Test.** `TestF162PutOutranksWritesAbandonedAboveFutureTimestamp` is expected to fail.
