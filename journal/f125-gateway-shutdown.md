# F125: a gateway's shutdown dropped commands that it had read

**Found by** a model acting as an independent tester.

**Symptom.** After SIGTERM, the commands behind a `DBSIZE`, `INFO` or `SCAN` got no reply.

**Cause.** The shutdown stopped the parser, and not only the reads. Commands that waited for a batch, memory or tokens were lost too.

**Fix.** It stops only the `socketReader`. Commands that cannot start within 1 s get `UNAVAILABLE`, and no deadline is renewed after
that, so the replies are ready before the gateway must exit.

**Cost.** A shutdown can take 1 s longer, within its documented limit.

**Test.** `TestF125ShutdownAnswersCommandsBehindBlockingCommand`.
