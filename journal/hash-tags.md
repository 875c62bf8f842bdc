# Hash tags

With random names, a gateway sends a frame to every group for about one name. A hash tag puts a region into one group, but
also into one of the table's 4,096 partitions, which was the unit of every resize, visit, drop and comparison.

## The setting

The tag gives the high 16 bits of the hash, so cursors, placements and moves still use hash ranges. `register.Hasher` is a
value in the manifest, because one process can use two clusters. Bit 30 of the encoded shard count holds it: release 0.2.0
ignores unknown JSON fields, but refuses that count, both as a client and when it opens a data directory.

A node replays its log before it knows its manifest. Passing the hasher into the replay would not cover a node that has
lost its metadata and joins again with its records. `Table.SetHasher` rebuilds the indexes in both cases, at the price of
one more pass over the records at each start with hash tags. That pass later proved to take
as long as the replay, which now gets the hasher from the metadata ([catch-up](catch-up.md)).

## Large tags

Only the chosen option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Partition the table by the low hash bits | Equal partitions, but each chunk of a range would visit all 4,096 |
| Split a partition in two | About 13 dependent loads per lookup with a million names |
| Split it in 16 above 2,730 records (chosen) | 4 loads, and one untaken branch for an unsplit partition |

Replication listed a whole partition for each chunk of 256 KiB, which is quadratic, and cut the listing at 131,072
records. Summaries now have ranges with record counts. Digests are sums, so the receiver computes the digest of any range,
however its own table is split.

## Measurements

`go test ./test/admin -run '^$' -bench LargeHashTag/true -benchtime 1x` uses a million names, TLS and 20,000 operations/s.
These are two runs on a shared 32-core AMD EPYC machine with load averages of 12 and 7, and one disk for all nodes.

| p99 in ms | Steady | Growth | Recovery | Scan | Move | Deletion | Reclamation |
|---|---|---|---|---|---|---|---|
| Reads | 4.6 | 9.1 | 7.3 | 13.4 | 17.0 | 6.0 | 12.3 |
| Writes | 12.9 | 20.6 | 20.7 | 24.2 | 26.5 | 16.4 | 59.7 |
| Reads, second run | 4.4 | 8.2 | 6.6 | 7.1 | 17.7 | 4.6 | 6.3 |
| Writes, second run | 7.8 | 18.9 | 15.3 | 16.1 | 25.0 | 14.9 | 16.3 |

An earlier run showed 300 to 400 ms, also without hash tags. That disappeared when the benchmark stopped recording its history.
The scan took 3.6 s, against 0.9 s without hash tags, because the tag lay in one of its four concurrent ranges. A scan whose
prefix has a tag now divides that tag's range, and took 1.1 s in the second run.
