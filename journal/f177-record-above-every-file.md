# F177: a record above every file blocked a full volume

Found by a model acting as an independent tester of the fix of [F106](f106-full-volume.md), which missed this case.

- **Symptom.** A volume was filled step by step, and the node shrank its files to 176 KiB. One value of 200,000 bytes then blocked
  all commits.
- **Cause.** Admission compared sums of bytes, never a record with a file, so the committer waited for an extension.
- **Fix.** A record above the largest stored one needs files that hold it, or the free space to extend three. Reservations check
  that, so the write is not applied, and the committer checks it again.
- **Cost.** On a full volume, a query is also refused if its small writes together exceed a file.
- **Test.** `storage.TestF177RecordAboveEveryFileIsRefusedOnAFullVolume`.
