# F99: nodes on one volume filled it and stopped

Found by a model acting as an independent tester.

- **Symptom.** One burst, or overwrites of 1 MiB values, filled a volume that five nodes shared. Deletes and restarts then failed.
- **Cause.** Each node counted all free space as its own. A large batch extended its file, and the committer, which also compacts,
  repeated that write forever.
- **Fix.** The nodes of `quoreg nodes` divide the free space. To any other node, its neighbors are programs that fill the volume
  ([F106](f106-full-volume.md)): it allocates its headroom in advance, so that they no longer count it as free, and fails the queued
  growth that its own files cannot hold.
- **Left open.** Separately started nodes do not know of each other, so their reservations can together exceed the volume. Each then
  refuses other writes of one burst. Deletes and overwrites continue, but the union of their records can fit on none of them.
- **Rejected.** Allocating each reservation needs file operations in a query. Counting the nodes through locks on the mount point
  misses containers. Dividing by the members of one host takes the space of nodes that have their own volumes.
- **Cost.** The nodes of `quoreg nodes` accept smaller bursts, and reach their limit earlier if something else takes space.
- **Tests.** `storage.TestF99NodesOnOneVolumeReserveOnlyTheirShare`, `storage.TestF99BurstOnASharedVolumeLeavesDeletesAndRestartsPossible`,
  and for the open part `knownissues.TestF99SeparateNodesReserveAtMostTheVolume`.
