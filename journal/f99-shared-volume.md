# F99: nodes on one volume filled it and stopped

**Status.** Open. One attempt passed the reproductions but was not merged, because it had no independent check and an
earlier state of it hung `TestStoreNearItsLimitStaysWithinIt`. The fix and the tests below describe that attempt, and
are not in the code. `test/knownissues/scripts/storage` shows the bug.

Found by a model acting as an independent tester.

- **Symptom.** One burst, or overwrites of 1 MiB values, filled a volume that five nodes shared. Deletes and restarts then failed.
- **Cause.** Each node counted all free space as its own. A large batch extended its file, and the committer, which also compacts,
  repeated that write forever.
- **Fix.** The nodes of `quoreg nodes` divide the free space. Every node prepares files that hold its largest recent batch, and
  continues in its own files on a full volume ([F106](f106-full-volume.md)).
- **Left open.** Separately started nodes do not know of each other, so their reservations can together exceed the volume. In the
  script for overwrites, two of five such nodes were still waiting for space when it ended, while the group kept serving.
  Allocating each reservation would close that, but needs file operations in a query.
- **Cost.** A host's nodes reach their limit when they do together, which is earlier.
- **Tests.** `storage.TestF99NodesOnOneVolumeReserveOnlyTheirShare`, and `knownissues.TestF99SeparateNodesReserveAtMostTheVolume`.
