# F107: recovery stopped although the records fit

**Status.** Partly open. Free space is now measured again. The change to the transfer that is described below passed its
reproduction, but was not merged, because its Go test did not trigger the bug. `test/knownissues/scripts/storage` shows
the bug.

Found by a model acting as an independent tester.

- **Symptom.** A member stayed in recovery with "no space", after its volume had been freed, or when one hash tag had shrunk and
  another had grown.
- **Cause.** An idle store measured its volume only while it was near a limit. A transfer ended at the first chunk that did not
  fit, and so never reached the ranges that free space.
- **Fix.** The store measures the volume every second. A transfer continues after such a chunk, commits the records that shrink,
  and then reports the error, so that its repetition fits.
- **Cost.** A member that is really too small fetches its peers' differences once per 10 s.
- **Tests.** `storage.TestF107IdleStoreNoticesFreedSpace` and `replication.TestF107TransferReachesTheRangesThatFreeSpace`.
