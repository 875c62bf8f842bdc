# F203: the error metric disagreed with the replies

**Found by** a model acting as an independent tester.

**Symptom.** `quoreg_coordinator_errors_total`, the source of a critical alert, stayed constant when a paused gateway refused a `SET`, or
a `SCAN` or `DBSIZE` failed. It rose by 2 for a pipeline whose commands all succeeded.

**Cause.** The coordinator counted. It never sees the gateway's own refusals or its listings, and takes an attempt that the gateway then
repeats for a failure. The probes of F135 would have counted too.

**Fix.** The gateway counts each operation that it ends with an error, also after its connection has closed, and each other command that
is unavailable or overloaded.

**Cost.** The alert also fires for those refusals. `quoreg_coordinator_overloads_total` still includes refused probes.

**Tests.** `TestF203…` in `internal/gateway` and `test/gateway`.
