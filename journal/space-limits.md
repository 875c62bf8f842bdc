# Space limits and temporary shortages

## The problem

Each replica refused stores at its own hard limit. With 16 MiB per node and six clients that each wrote 4,000 values of
1 kB, members accepted different batches. The writes ended with an unknown outcome, and every later write-back,
overwrite and recovery needed a member to accept what it had refused. A file that could not be opened was a permanent
failure, so idle connections disabled all five members.

## Who refuses growth

| Option | Result |
|---|---|
| Replicas refuse new writes, but accept write-backs and recovery | Not built. The refused write has an unknown outcome, and recovery brings in the union anyway. |
| One full member makes its whole group refuse | Not built. A small member would be worse than a dead one. |
| Only coordinators refuse, from a flag in query replies (kept) | Everything but growth works at any size. A member can exceed its limit. |

That moved the fault to the physical capacity. In the simulator, 6 MB sent to volumes of 4 MiB again ended with unknown
outcomes. A query now carries the size of its writes, and members reserve the growth. Members can grant different
requests, so in four seeds 500, 0, 500 and 0 of 6,000 writes succeeded, and the others got `ErrNoSpace`. Because a burst
can be refused entirely, reservations guard only the physical capacity and not the configured limits.

Compaction used to stall each commit until the files were below 75% of the limit, which above the limit meant rewriting
all data for each commit. Its thresholds now scale with the live data, and a stall is in proportion to its request.

## What failed

- A capacity of 70% of the volume deadlocked on a volume of 1 MiB: a segment of 16 KiB loses up to half of its blocks to
  its header and padding, so compaction could not gain space. The capacity now subtracts that and the spare segments.
- After deletes, oversized segments are closed early so that the files shrink. On a volume that another program had
  filled, that discarded the only free space and deadlocked. It now requires free space for their replacements.
- A reserve file of a fixed 64 KiB was larger than the segments of small simulated stores.

## Shortages

Retrying a failed sync is unsafe because the kernel may have dropped the data. Writing the same blocks again and then
syncing is safe, so each retry repeats the whole write. Only errors that name a lack of a resource are retried.

Counting connections would need a wrapper around each one. The kernel assigns the lowest free descriptor, so the number
of an accepted socket already shows how many are in use.

## File identity

Ignoring the birth time would miss a restore that reuses inode numbers. With the inode generation there are three
attributes, and a majority decides. On an ext4 image, a birth time changed with `debugfs` made 0.1.0 distrust the disk
and no longer does. A restored copy is still detected.

On btrfs, none of 300 calls of `io_submit` returned within 200 µs, against 248 to 298 on ext4. The duration therefore
selects the kind of system call. A list of file system types would not see through overlayfs.
