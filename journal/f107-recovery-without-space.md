# F107: recovery stopped although the records fit

Found by a model acting as an independent tester.

- **Symptom.** A member stayed in recovery with "no space", after its volume had been freed, or when one hash tag had shrunk and
  another had grown.
- **Cause.** An idle store measured its volume only while it was near a limit. A transfer ended at the first chunk that did not
  fit, and so never reached the ranges that free space.
- **Fix.** The store measures the volume every second. If the peer's table would fit, a transfer continues after such a chunk,
  commits the records that shrink, and then reports the error, so that its repetition fits.
- **Failed attempt.** A timer limited such passes to one per 10 s, but ended with its recovery attempt or repair pass. Its test
  used two hash tags, which the two tasks of a stream merged concurrently, so it did not trigger the bug.
- **Cost.** The refused chunks are fetched twice. A member that is too small stops at the first refusal, as before.
- **Tests.** `storage.TestF107IdleStoreNoticesFreedSpace`, `replication.TestF107TransferReachesTheRangesThatFreeSpace` and
  `replication.TestF107MemberThatIsTooSmallStopsAtTheFirstRefusal`.
