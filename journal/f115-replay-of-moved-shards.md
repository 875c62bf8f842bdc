# F115: replay exceeded the memory limit

**Status.** Open. One attempt passed the reproductions but was not merged, because it had no independent check and an
earlier state of it hung `TestStoreNearItsLimitStaysWithinIt`. The fix and the tests below describe that attempt, and
are not in the code. `test/knownissues/scripts/storage` shows the bug.

Found by a model acting as an independent tester.

- **Symptom.** After a move and a refill, a restart loaded the moved shards again, far above `--max-memory-bytes`.
- **Cause.** Drops are not logged, and compaction removes their records only at 2.5 times the live data.
- **Fix.** Once the table and the dropped records together reach 90% of the memory limit, the store compacts every segment up to
  that of the last drop.
- **Rejected.** Filtering during replay needs the final placement, which an untrusted disk may lack.
- **Cost.** One more copy of the live records after such a move. A crash before it ends still replays the remaining ones.
- **Test.** `storage.TestF115ReplayAfterADropStaysWithinTheMemoryLimit`.
