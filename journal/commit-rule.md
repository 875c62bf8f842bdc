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
