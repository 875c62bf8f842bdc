# F204: a combined record blocked all commits on a full volume

**Found.** By a developer, from reading, and then with a test of the store. It was not reproduced on real processes, where it needs a
write that races with the raising of a mark.

**Cause.** If a merge takes the tag of one record and the mark of another, the log also gets the result (R28). It was added after the
request had been divided to fit the files. With a large value the batch then exceeded every file, and waited for free space.

**Fix.** If no file can take such a batch, the combined records are committed first, in parts. They supersede both of their origins,
so the batch then has nothing to combine. All other batches are unchanged.

**Limit.** Records that replay has combined, after a shard has left and returned, stay in the first batch. Its step of compaction can
release their origins, so dividing them could lose one.

**Cost.** Further syncs in that case.

**Test.** `storage.TestF204CombinedRecordsAboveEveryFileCommitOnAFullVolume`.
