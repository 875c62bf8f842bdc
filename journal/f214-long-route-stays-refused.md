# F214: a long route stayed refused after an overload

**Found by** a model acting as an independent tester.

**Symptom.** With a round trip of 0.55 s, replies were 2.5 s late for 5 s. A gateway then refused most of 50 `SET`s per second for 70 s,
and some for 90 s, although the cluster was idle.

**Cause.** The limit of F95 grew by a sixteenth per call if calls took over half of their timeout, even if none had met a queue.

**Fix.** The growth depends on the latency above that of the idle route, which counts as at most half of the timeout. The refusals then
ended within 10 s. They remain while the limit doubles ([F199](f199-bursts-after-overload.md)), and last as long as before if the route itself takes over
three quarters of the timeout.

**Cost.** A client that starts during an overload takes the queue for its route, and raises its limit faster.

**Test.** `simulation.TestF214LongRouteSoonPassesTheLimitOfAnEndedCongestion`.

**Later.** The [send window](send-window.md) has replaced these limits. The expected failures of the simulator are ordinary tests now.
