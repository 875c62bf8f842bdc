# Segments, commits and compaction

Figures are from a 2-core AMD EPYC virtual machine with ext4 that other programs were using.

## Direct or buffered writes

A sync is the largest fixed cost of a node. Overwriting a prewritten file, three runs of
`go test ./internal/vfs -run '^$' -bench . -benchtime 1000x`, in microseconds:

| Write | Mode | CPU | p50 | p99 |
|---|---|---|---|---|
| 4 KiB | Buffered, `fdatasync` | 89 to 112 | 145 to 176 | 275 to 364 |
| | `O_DIRECT`, `fdatasync` | 74 to 97 | 143 to 153 | 277 to 467 |
| | `O_DIRECT`, `O_DSYNC` | 83 to 116 | 150 to 191 | 308 to 360 |
| 64 KiB | Buffered, `fdatasync` | 114 to 159 | 185 to 241 | 404 to 559 |
| | `O_DIRECT`, `fdatasync` | 86 to 99 | 161 to 178 | 438 to 471 |
| | `O_DIRECT`, `O_DSYNC` | 94 to 114 | 167 to 194 | 335 to 420 |
| 256 KiB | Buffered, `fdatasync` | 154 to 182 | 264 to 296 | 506 to 771 |
| | `O_DIRECT`, `fdatasync` | 104 to 120 | 217 to 223 | 400 to 514 |
| | `O_DIRECT`, `O_DSYNC` | 115 to 120 | 223 to 242 | 415 to 426 |

`O_DIRECT` with `fdatasync` saves 20 to 35% of the CPU time, uses no page cache, and is what R21 needs for replay anyway.
The guess that `O_DSYNC` would win by saving a system call was wrong: this device has no FUA, so it still gets a write
and a flush.

At 250,000 writes per second a record costs about 1.1 µs: 0.3 µs in the merge, 0.14 µs in compaction, and most of the
rest in the sync, the wakeups and the benchmark's own sender. That remainder is per commit, so the commit interval is
the only large lever left.

## Compaction

Reading the oldest segment back would cost a lookup for every record, and nearly all of them are dead. That was not
built. Instead each index slot holds a 16-bit segment generation, and a sweep over the indexes finds the survivors.

The sweep was expected to cost about 30 ns per committed record. It cost up to 178 ns, because each pass read the whole
index from memory and missed the cache on every survivor. Thread CPU time per committed record, two runs each:

| Names | Records | Plain sweep (54c3588) | Oldest generation per partition, survivors prefetched (012bbc9) |
|---|---|---|---|
| Rewritten in a cycle, as drivers are | 50,000 | 111, 126 ns | 27, 33 ns |
| | 1 million | 85, 90 | 18, 22 |
| Uniformly random | 50,000 | 174, 178 | 97, 98 |
| | 1 million | 160, 161 | 139, 143 |

With cyclic writes there are no survivors, so that gain comes from skipping partitions alone. With 1 million random
names nearly every partition has a survivor, so that gain comes from prefetching.

Copies travel in the batches of requests, so compaction adds no sync and an idle node does nothing. The price is that
disk space is returned only as further writes arrive. Compacting while idle was rejected on paper: with block padding
and small segments, a pass can fill as many segments as it frees and never end.

## Telling a torn write from damage

Only one batch is in flight, so any valid batch header proves that all lower sequences were durable. Replay examines
every block outside an intact batch and needs one rule: a skipped sequence is damage. Cases found along the way:

- A value could contain a valid-looking header at a block boundary, which replay would find in a recycled file. The
  generation is predictable, so each segment also has a random salt.
- The first rule was "any unexpected sequence". A batch torn at the start of a new segment, followed by a smaller batch
  that fits the previous segment after the restart, leaves a stale lower header. Only higher sequences count now.
- Letting commits append without bound while the next segment is not ready would never stall, but a truncation of the
  appended part could then remove several batches without evidence. Only one batch may extend a file.

## What the tests missed at first

Seven mutations were applied to a copy of the source: no sync of a batch, of a segment header, or of files at replay; no
directory sync after a rename, after a create, or at open; and a segment retired before its sweep ended. The test that
injects a fault at every file operation, together with the damage tests, caught six. The missing directory sync at open
needs a crash just after a rename and then a power loss just after the next open, which
`TestStateAfterOpenSurvivesPowerLoss` now schedules.

Keeping two recyclable files was too few: the committer can fill three segments during one manifest update, and 43 of
about 430 rotations created a new file. The bound is now three.

## Measurements of 0.2.0

One store on a 2-core AMD EPYC virtual machine with ext4 and Go 1.26, while other programs used the machine. Records
have 15-byte names and 100-byte values, and names are chosen uniformly. The figures are from one run, and CPU time
includes generating the input.

```sh
go test ./internal/storage/table ./internal/storage -p 1 -run '^$' -bench . -benchtime 1s
```

| Measure | 1 million records | Fewer records |
|---|---|---|
| Lookup in a batch of 256, CPU | 120 ns | 118 ns (100,000) |
| Merge in a batch of 256, CPU | 307 ns | 127 ns (100,000) |
| Durable write at 250,000 per second, CPU | 0.76 µs | 0.70 µs (50,000) |
| Its p50 and p99 from the scheduled send time | 4.5 and 14.3 ms | 3.1 and 8.9 ms (50,000) |
| Peak size of the segment files | 446 MB | 28 MB (50,000) |
| Table memory | 194 MB | 9.8 MB (50,000) |
| Replay | 1.9 s | |
