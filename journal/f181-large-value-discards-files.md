# F181: a large value made a node give up its files

**Found.** By a model acting as an independent tester. After one accepted value of 500 KB, another program took each
free block at once, and two to four members stopped committing.

**Cause.** The value raised the minimum size of a file after it had been acknowledged. The maintainer then removed each
smaller file, and relied on the free space for its replacement. The fixes of F106 and F177 missed this case.

**Fix.** The files are enlarged before the record is written (`storage/enlargement.go`). They are extended in place if
that fits the disk limit and at most doubles them. Otherwise the oldest are compacted, and removed only while the others
still hold the compaction reserve. Until then the small files stay usable, so a node that loses the space meanwhile
refuses this record alone. A directory of 0.3.0 with such files is converted at its first commit with room for that. The exception for
records above 1/24 of `--max-disk-bytes` is gone.

**Regressions.** A tester found two in the first version. The files had no room for the 8 bytes of a reclamation mark, which
blocked one size in 512. An enlargement that lost the free space went on removing files, down to the compaction reserve. It
now keeps the spare files once another program has taken the blocks that stores leave free.

A test that failed now and then showed a third. If the maintainer created a small file just after the files had been checked,
the record was refused on a healthy volume. The check is now repeated directly before that decision.

The same test still failed in 6 of 320 runs. An interrupted enlargement had left too little free space for its repetition, although
the files were mostly garbage. The space that compaction frees now counts, once one large file fits (0 of 624 runs). Counting only
unwritten space changed nothing (10 of 384).

**Reserved and then refused.** A reviewer suspected that a failed enlargement compacts the whole log, and is repeated without a
backoff. A random test confirmed both, and found three causes.

| Cause | Fix |
|---|---|
| An extended segment takes only one batch beyond its prepared size, and one round of compaction ended before such files had been recycled. With about the least free space that reserved a value, 31 of 99 cases refused it. | Up to five rounds, which also skip small prepared segments. None of the cases needed more than two. |
| The start depended on free space, which the node's own garbage and spare files take. Members with equal volumes and records decided differently. | `hasVolumeFor` compares only the size of the volume with the records. It decides the reservation, and suffices for the start. |
| If allocations failed although the volume reported free space, a recovery repeated the whole attempt at once (up to 32 times in a minute). | A backoff of 1 to 32 s. An attempt also ends as soon as another program has taken its space. |

A first version continued its rounds on any volume that held 1.5 times the records and three large files. It stored every value,
but 5 of 120 cases then blocked for good, because compaction had too few files. The bound is therefore the one that already applied
to the second value of that size.

**Left open.** A node whose records fit in one segment reserves a value with the space of three files, because a new volume of
4 MiB has to hold a value of 1 MiB (`TestF178SmallVolumeStoresEveryRecordThatItReserves`). Below 5.75 times the value, it can refuse
it after all (`TestF181NearlyEmptyStoreOnATinyVolumeStoresTheValueThatItReserves`), or store it and later block
(`TestF181ValueAboveAFifthOfTheVolumeBlocksNoOverwrite`). [Other nodes](f99-shared-volume.md) can still take the space too.

**Rejected.** Keeping files of both sizes: the log is compacted in order, so no large file need be free when the large
record's turn comes. Extending every file: 30 files of 384 KiB would take 31 MiB of a volume of 24 MiB.

**Cost.** Under a disk limit or volume below 65 MiB, the first value above the file size delays all commits by one sync
for each file, or by at most one copy of the live records. Values above 1/12 of `--max-disk-bytes` keep the files above
that limit: at 1/6 of it they stayed at 120 to 135%, where they used to peak at 108 to 147% and return below it.
A node with less than 1.5 times its records plus 5.75 times a value (at most 6 MiB) now refuses it in the query. The writes of one
query count as one value.

**Tests.** `storage.TestF181*`. Of 60 random cases with a program that takes each block at once, 25 blocked before the
fix. None of 260 did after it.
