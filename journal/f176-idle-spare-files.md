# F176: an idle node kept its spare files

Found by a model acting as an independent tester of the fix of [F106](f106-full-volume.md), which caused it.

- **Symptom.** Under a disk limit of 512 MiB, nodes still had 36 to 81 MiB of files after 60 MiB of values had been deleted.
- **Cause.** The target size of the files follows the size of the log, which only requests updated. Compaction without requests
  left it high. Spare files were also reconsidered only when the manifest changed. They also left gaps in the generations, so cleanup
  stopped before the prepared segments.
- **Fix.** Compaction updates that size when it releases segments, and the poll of the volume removes surplus spare files.
  Cleanup counts segments, and also removes later ones that are oversized.
- **Cost.** None.
- **Test.** `storage.TestF176IdleStoreReturnsItsSpareFiles`.
