# F115: replay exceeded the memory limit

Found by a model acting as an independent tester.

- **Symptom.** After a move and a refill, a restart loaded the moved shards again, far above `--max-memory-bytes`.
- **Cause.** Drops are not logged, and compaction removes their records only at 2.5 times the live data. Sweeps have the same effect.
- **Fix.** The table counts the memory that it drops. Once that is 5% of the limit, and 95% together with the table, the store
  compacts every segment up to that of the last drop, the active one included.
- **Rejected.** Filtering during replay needs the final placement, which an untrusted disk may lack. A first attempt compacted at
  90% for any drop, so a full node would have copied its table for each one. It also missed sweeps and the active segment.
- **Cost.** One more copy of the live records after such a move. A crash before it ends still replays the remaining ones.
- **Test.** `storage.TestF115ReplayAfterADropStaysWithinTheMemoryLimit`.
