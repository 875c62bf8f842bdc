# F127: a half-closing client could not replace a future version

**Found by** a model acting as an independent tester.

**Symptom.** While a name had a timestamp ahead of the clock, every `SET` through `nc` was refused.

**Cause.** R24 takes a counter for the time of its write.

**Fix.** A gateway remembers when it first stored, or refused to replace, a version that is ahead of its clock. If that was before a
command arrived, the version is no later write. The cache holds 100,000 to 200,000 names.

**Still open.** The first attempt is refused if the version came through another gateway or a Go client. Compare two histories:
the `SETAT` precedes the `SET` and its close, or it follows them and precedes the delayed query. A timestamped tag depends only on
the timestamp and value, and nodes keep no time of storage, so the gateway gets the same input and replies in both. Applying the
`SET` in the first would apply it in the second, which is the lost write of F77 and F78.

**Cost.** Up to about 20 MiB, and a lock for each write whose timestamp is after its arrival.

**Tests.** `TestF127HalfClosingClientOverwritesKnownFutureVersion` and `TestF127LaterFutureVersionIsNotReplaced`.
`TestF127HalfClosingClientOverwritesFutureVersionOfOtherGateway` is expected to fail.
