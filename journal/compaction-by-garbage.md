# Compaction by garbage

## Problem

Compaction took the oldest segments. In a table of which little is rewritten those have no garbage, so at 2.5 times the live data it copied all of it. The copies free nothing, so the files
soon exceeded the threshold by four segments, and compaction then ran without waiting for requests. All five members have the same history and did so in the same second. Each
then removed dozens of files at once, on a volume that discards freed blocks. With 2 million unchanged records and 200,000 writes per second, write p99 went from 6 ms to 15 during the copies and to 27 at the removals.

Figures are from a 32-core Xeon virtual machine with one disk. Unless a row says *quiet*, the cluster and the generator had 3 cores, and other programs used the rest and the disk. **Each figure is one run.**

## Options

| Option | Result |
|---|---|
| Stagger the members by their index | Not built. It leaves the copies and the disk space, and the cold part takes a quarter of the live data in requests, so the members would overlap unless the thresholds differed by as much. |
| Keep the order, and copy at a constant low rate | Not built as the rule: 1.6 bytes are still written per byte. It is now the fallback for pinned and very old segments. |
| Remove segments out of order, in a new manifest version | Not built. A rollback to 0.4.0 would first have to rewrite all cold data, also after a crash. |
| **Remove segments out of order, with the gaps in a trailer of the manifest** | Chosen |

Replay takes a skipped sequence for damage, but never a lower one. The manifest's compacted sequence is therefore the end of the last gap, and 0.4.0 loads the earlier segments without complaint. The trailer
lets this release check them. The price is that 0.4.0 misses a corrupt batch in those segments until it has compacted them; no arrangement of the files makes it check two runs of sequences. If it has
rewritten the manifest, this release notices batches below the compacted sequence, and compacts their segments.

The order had been providing three things silently:

- **A dropped record hid its older versions.** Drops are not logged. If the segment of a swept tombstone left before that of its value, replay would load the value. It is void, but a rebuild reads
  void values, and the node would repair at each start. A drop now pins all existing segments. A flag per segment would gain little, because moves and cycles touch every segment.
- **Generations have 15 bits.** A segment is copied once 4,096 later ones exist, which adds at most 6% to the writes.
- **A start continues in the last segment with a batch.** That must not precede a gap, so gaps wait for the first batch of the active segment.

A pass scans the whole index, which has 16 million slots for 10 million records. It used to do so for each segment of 16 MiB. It now takes 16 bytes of segments per record, and keeps that many files for reuse.

## Results

`BenchmarkWriteAmplification` rewrites a share of 1 million records at random:

| Rewritten | Bytes written per byte requested | Peak files per live byte |
|---|---|---|
| 5% | 1.50 before, 1.04 after | 3.4, 1.8 |
| 25% | 1.41, 1.05 | 3.3, 2.5 |
| 100% | 1.12, 1.13 | 3.1, 3.1 |

With all records rewritten, a record took 470 to 555 ns of CPU time before and 585 to 680 after, in three disturbed runs each. The pass has one more load per slot; the rest is unexplained or noise.

Five members, with 5% of the records rewritten, and as many reads as writes. Written bytes include markers and padding, which add about 0.3 here.

| Setup | Write p99 of the median and the worst second, in ms | Written per byte | Files of all members |
|---|---|---|---|
| 2 million records, 200,000 writes per second, before | 6.1, 27 | | 868 MiB each at the peak |
| The same, after | 9.8, 15.6 in its first second | | 403 MiB each |
| 10 million, 100,000 writes per second, before | 8, 51 | 1.86 | 6,940 MiB |
| The same, after | 7.2, 440 | 1.30 | 3,549 MiB |
| The same, after, quiet | 4.7, 5.6 | 1.41 | 3,549 MiB |
| The same with host logs and one hash tag, after, quiet | 5.5, 13.8 | 1.33 | 4,674 MiB with 25 nodes and 5 logs |


The 440 ms are one of eight stalls of over 100 ms in that run. The quiet repetition had none and removed no file, so other users of the disk are the likely cause.

An ordinary commit has no new work: segments are selected once per rotation or pass.

## Independent test, and a blocked full volume

The tester was a model that had not written the change. On real processes it killed, paused, wiped, damaged and rolled back members under load, also with host logs and with
release 0.4.0, and compared each replay with the table before it. No record was lost or returned, every damaged segment was detected, and cold records outlasted 63,000 segments.

`TestLoggedRecordsFitInTheSegmentsOfAFullVolume` failed in about one run of ten, which was a real defect. The reserve holds the copies of one segment, and in-order compaction resumes
with the segment that has used it. Now a newer segment could use it, and a start then began with the oldest, which did not fit. Every commit waited for free space.

| Change | Runs of the new test that fail without it |
|---|---|
| All three; the test did not drop records yet | 10 of 10 |
| A segment without live records leaves first | 1 of 6 |
| A pass that leaves a gap keeps the reserve. It waits for a spare file, or else yields to the oldest segment. | 2 of 36 |
| Such a segment counts as free only once the manifest omits it, because a drop after a start would pin it | 6 of 39 |

Two attempts failed. Waking the maintainer at once left its retry interval of 50 ms as a window. Yielding without waiting for a spare file copied cold segments on volumes with free space.
The defect did not appear in 54 restarts of a real node on a full volume.

A second model reviewed the fix, and killed real nodes on a full tmpfs 417 times under hot and cold overwrites, 27 times while they were attached to a host log. In the 296 restarts that it
checked, the node committed again and held every acknowledged write. Both tests of a full volume passed over 100 runs beside other load, 12 of them with `-race`.

## What remains

A cycle of reclamation rewrites every value, so all old segments die in its last second. A node that has its disk to itself still removes the surplus files at once.
