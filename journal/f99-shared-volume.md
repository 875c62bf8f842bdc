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
- **More than five nodes.** A fifth each is too much for them. The divisor now goes up to the number of members that the directory
  records with the node's host. It still never exceeds the ratio of the used space to the node's files, so a node with its own
  volume loses nothing. One burst on 25 separate processes left a member in recovery before, and none afterwards (one run each).
- **Left open.** Over five nodes that belong to different clusters, or have different `--host` as containers do by default, can still
  reserve more than the volume. The union of a group's records can then fit on none of its members. To such a node, the files of
  29 idle neighbors and 29 times its size in static files give the same `statfs` and the same directory. Any rule that reads only
  those either overcommits the first volume or refuses ordinary bursts on the second. With no bound on the divisor, a new node
  with 3 MiB of files, beside 100 GiB of static files and 100 GiB of free space, could reserve about 2 MiB.
- **Large values, narrowed.** A tester found that separate nodes all count on the same free space to enlarge their files for a
  large value ([F181](f181-large-value-discards-files.md)). The reservation now applies the node's share to that space. But the first
  nodes take more than their shares, because they may double their files and add spare ones. The last can still refuse a value that
  it has reserved, and cannot finish a recovery (`storage.TestF99SeparateNodesStoreTheLargeValueThatTheyReserve`). The tester's script
  still shows it. Reserving for that whole growth was rejected: a query gives only the sum of its writes, so ordinary bursts of small
  values would be refused too. A tester measured the cost of the share: beside static files, a value of 1 MiB gets `ErrNoSpace` with
  17.7 MiB free. A node cannot tell those from other nodes, and the refusal is the lesser harm, so it stays.
- **Rejected.** Allocating each reservation needs file operations in a query, which must not wait for the disk. Counting the nodes
  through locks on the mount point misses containers too.
- **Cost.** Nodes on a volume with other files accept bursts of as little as a fifth of the earlier size, which is about 9% of its
  free space, and less if their host has over five members. The nodes of `quoreg nodes` also reach their limit earlier if something else takes space.
- **Tests.** `storage.TestF99*` and `node.TestF99*`, and for the open part `knownissues.TestF99ManySeparateNodesReserveAtMostTheVolume`.
