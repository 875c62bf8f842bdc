# F189: a gateway with a short timeout never reached distant seeds

**Found by** a model acting as an independent tester.

**Symptom.** With a round trip of 200 ms, TLS and `--timeout 550ms`, a running gateway served, but a new one never connected.

**Cause.** Each attempt had `--timeout`, and closed its connections when that expired.

**Fix.** The next attempt continues the pending ones, as `Dial` does since [F111](f111-handshake-admission.md).

**Cost.** None.

**Test.** `TestF189GatewayConnectsAlthoughAHandshakeExceedsItsTimeout`.
