# F99: nodes on one volume filled it and stopped

Found by a model acting as an independent tester.

- **Symptom.** One burst, or overwrites of 1 MiB values, filled a volume that five nodes shared. Deletes and restarts then failed.
- **Cause.** Each node counted all free space as its own. A large batch extended its file, and the committer, which also compacts,
  repeated that write forever.
- **Fix.** The nodes of `quoreg nodes` divide the free space. To any other node, its neighbors are programs that fill the volume
  ([F106](f106-full-volume.md)): it allocates its headroom in advance, so that they no longer count it as free, and fails the queued
  growth that its own files cannot hold.
  For reservations it counts on the free space in proportion to its part of the used space, and on at least a fifth. Without
  that, two of five separately started nodes could not recover after a burst.
- **Left open.** The reservations of more than five separately started nodes can together exceed the volume. Each then refuses other
  writes of one burst. Deletes and overwrites continue, but the union of their records can fit on none of them. A lower share would
  refuse ordinary bursts on a volume that is shared with static files.
- **Rejected.** Allocating each reservation needs file operations in a query. Counting the nodes through locks on the mount point
  misses containers. Dividing by the members of one host takes the space of nodes that have their own volumes.
- **Cost.** Nodes on a volume with other files accept bursts of as little as a fifth of the earlier size, which is about 9% of its
  free space. The nodes of `quoreg nodes` also reach their limit earlier if something else takes space.
- **Tests.** `storage.TestF99*`, and for the open part `knownissues.TestF99ManySeparateNodesReserveAtMostTheVolume`.
