# Commits of many nodes on one disk

## The problem

200 nodes with a fixed interval of 2 ms ask for 100,000 syncs per second. On a 32-core AMD EPYC virtual machine, the
disk did about 23,000, and at most about 690 MB/s in these runs. Two million operations per second write 360 MB/s of
records, and the zeros of new segments doubled that while the stores grew.

## The rule

The first rule (the commit "Keep serving at resource limits, and pace commits by disk queueing") took the shortest recent
sync as a baseline, and waited 10 times the excess, from start to start. In a model of 30 stores on one disk
(`TestStoresOnOneDiskConvergeToLargerBatches`), the disk was 95% busy and the longest latency was 11.8 ms. A store that
never sees an idle disk mistakes the queue for its baseline, and a convoy keeps its phase.

The kept rule has no baseline. It pauses for 8 times the sync time, from the end of one sync to the start of the next.
The same model stays below 90% and 10 ms. The price is a pause of 5 ms under load on any disk that needs over 0.6 ms.

A node cannot tell a loaded coordinator from a few callers that wait for each reply, and a long pause would divide the
throughput of the latter. Coordinators therefore mark their stores as paced or deferred.

## Bytes and syncs

`quoreg bench acceptance --faults none --rate 1500000 --warmup 4s --duration 5s` with 200 nodes, three alternating runs
before and after one commit with three changes: paced commits with delayed acknowledgements, early compaction of nearly
dead segments, and allocation in place of zeros on a busy disk. They were not measured separately.

| | Before | After |
|---|---|---|
| Syncs per second | 13,478; 12,636; 13,583 | 12,282; 11,489; 11,914 |
| MB/s written, in intervals of 2 s | 500 to 690 | 340 to 550 |
| Read p99, ms | 126; 118; 68 | 95; 75; 64 |
| Cores of the nodes | 10; 10; 10 | 11; 10; 11 |
| Stolen cores | 3.2; 3.7; 1.5 | 1.3; 1.5; 0.2 |

The guess that this would save CPU time was wrong at this load: both versions were saturated, with writes queued for 0.7
to 2 s. The difference in stolen time may explain the better reads.

Allocated blocks cost more at their first write. On a busy machine, a sync of 8 KiB took 1.2 ms instead of 0.7 on ext4
without a journal, and 1.9 ms instead of 0.8 with one. An idle disk therefore still gets zeros.

One group at 490,000 operations per second, with 1% of the values at 16 KiB and four at 1 MiB, had a write p99 of 14, 19
and 17 ms before that commit and 17, 19 and 22 ms after it. Both versions had the separate queue for large values. A
value of 1 MiB is still one write, because only one batch may be in flight (`storage.md`).

## Context switches

A stopped Go timer stays in the heap, and still ends the wait of an idle process. The runtime's monitor thread wakes
for it too. Each commit cancels two timeouts, so short timeouts now use a timerfd. Sampled switches of 15 nodes at 90,000
operations per second in 3 s, on a busy 2-core machine, one run each:

| | Go timers | timerfd, and tolerance of preempted submissions |
|---|---|---|
| Waiting for the network | 25,906 | 20,335 |
| Monitor thread | 8,367 | 3,082 |
| Preempted | 5,790 | 5,918 |

CPU time was 2.25 s and 2.27 s, so the gain is in wakeups only. Noticing the end of a sync at the next request, instead
of through an eventfd, would save one more wakeup per commit and add about 1 ms. It was not built.

## One node on many cores

`go test ./internal/node -run '^$' -bench . -cpu 2,8`, in millions of operations per second, without sockets:

| | 2 cores | 8 cores |
|---|---|---|
| Pipelined commits, one table lock | 6.4; 5.5; 7.0 | 6.0; 4.5; 5.4 |
| Overwrites exclude queries only from their partition (kept) | 6.8; 6.5; 6.1 | 8.7; 7.7; 9.0 |

That is 1.3 times and not 3. Merging and compaction still run on one thread at a time, and 3 times would need about
700 MB/s before compaction, which is the limit of this disk.

With that lock, a query can no longer read the directory once per batch: a record could be overwritten under a newer
placement meanwhile (R9). It reads the directory while it holds each record.

## With aligned flushes

A C program that writes 4 to 28 KiB with `RWF_DSYNC` to 200 files made 21,000 to 30,000 commits per second on this disk,
and 72,000 writes without the sync. On ext4 without a journal, each commit writes the data, the inode and a flush in
turn. One commit per node and cycle would be 40,000, so the disk limits writes whatever the CPU does.

| Change | Result with 200 nodes, write p50 / p99 in ms |
|---|---|
| A pause of up to 15 ms in place of 5, from 25 nodes per supervisor | The syncs in the queue fell from 94 to 41. In the two quiet samples of each, p99 was 45 and 47, against 52 and 64. |
| The members of a group commit in turn | At the full load on a busy host, four samples: 41 / 84 against 58 / 87. At a tenth of it, two samples: 33 / 48 against 31 / 39, which is worse. Later runs on a quiet host gave 26 / 35 and 22 / 27, without a comparison. |
| A pause of 4 or 2 sync times in place of 8, 20 nodes (not kept) | 9.4 / 14 and 8.8 / 14, against 10.5 / 15. The model of 30 stores kept the disk 99% busy. |
| A pause that grows with the square of the sync time, on the fleet (not kept) | 27 / 37 against 27 / 36, for 1.5 more cores |

I kept the turns because the median at the full load decides whether 500 ingest connections keep up.

A limit of 6 ms for 20 nodes per host was a mistake: it was rounded up to two cycles, and the fleet's median write then
took 19 ms longer than its median read, instead of 15.

An idle Put took 0.77 and 0.94 ms, against 0.61 and 0.72 in 0.1.0, and the same on tmpfs. After a bulk load, new files were
only allocated, so each sync also converted an extent. A small batch now carries zeros up to 64 KiB, and the background
fill is gone. Two alternating runs on a 2-core machine then gave 0.75 and 1.02, against 0.89 and 0.87.
