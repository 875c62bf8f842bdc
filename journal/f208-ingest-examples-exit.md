# F208: the ingest examples exited at a transient error

**Found.** By a model acting as an independent tester. `ingest.py` exited during a rolling restart of the gateways
behind HAProxy.

**Cause.** A redis-py client from a URL has no retries, unlike one from the constructor. Both examples also exited at
`UNAVAILABLE`, `UNKNOWNOUTCOME` and `OVERLOADED`.

**Fix.** They repeat the report up to 60 times, which its timestamp makes safe. The manual names the difference between
the two clients.

**Cost.** With a wrong address, `ingest.py` fails only after 30 s, and prints each attempt.

**Test.** `clients.TestF208IngestExamplesRepeatAReportAfterATransientError`.
