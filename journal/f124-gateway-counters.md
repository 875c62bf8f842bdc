# F124: two wrong counters of the gateway

**Found by** a model acting as an independent tester.

| Symptom | Cause | Fix |
|---|---|---|
| A gateway that had reached no seed counted no errors, so its alert never fired. | Only the coordinator counted, and none existed. | The gateway counts those operations ([F203](f203-error-metric.md)). |
| A TCP health check of a TLS port counted as an authentication failure. | Every handshake error did. | A close before the gateway's first message is neither counted nor logged. |

**Cost.** Clients that give up while they wait for a handshake are not logged either.

**Tests.** `TestF124UnconnectedBackendCountsErrors` and `TestF124HealthCheckIsNoAuthenticationFailure`.
