# F178: a small volume refused a record that it had reserved

Found by a model acting as an independent tester of the fix of [F106](f106-full-volume.md), which caused it.

- **Symptom.** On volumes of 12 MiB, some members refused the fifth value of 1 MiB, and stayed in recovery after a restart.
- **Cause.** Reservations assumed small segments. The committer also required the space for the copies of large records.
- **Fix.** Reservations apply the committer's rule, with one file to spare. The committer accepts records up to half of its files,
  unless compaction cannot restore its reserve.
- **Cost.** A volume of fewer than about 20 of its largest values refuses growth one or two values earlier.
- **Test.** `storage.TestF178SmallVolumeStoresEveryRecordThatItReserves`.
