# The host log

## Problem

With 200 nodes on one disk, each node synced its own segment and marker for each commit. The disk was 97% busy with 58,000 writes
per second, and a node committed only every 20 ms. A prototype without replay had write latencies of 8.6 / 11.4 ms (p50 / p99) with
one log per host, against 34 / 52 with a file per node. Writing each record to a log and then to the segments would need over
700 MB/s of a disk that offers 1,100, so the log had to be a young generation: a record that is rewritten in time is written once.

All figures here are from one shared machine with 32 cores, whose disk and cores other jobs used at the same time. They are single runs
unless a range is given.

## Replay without reading the whole log

Forty nodes that each read 450 MB would need 13 s. On this disk:

| Reads | Time |
|---|---|
| 480 MB in order, once | 0.33 s |
| 2,000 random reads of 12 KiB, one reader | 0.24 s |
| The same with 40 readers | 1.07 s |

| Option | Result |
|---|---|
| The supervisor or the relay divides the log | Not built. A node could not start alone. |
| Reads through the page cache | Added [later](#a-hosts-restart). I had thought that R21 excludes it. |
| An index at the end of each file | Not built. The last file of a run has none, so each node would read up to 32 MiB. |
| **Each entry locates the previous one, and the marker the last** | Kept. The pointers are also the chain that shows damage. |

An old marker must lose nothing, as for segments, so each slot also has the position from which replay scans forward. The same scan
salvages the entries behind a break.

## A silent node

The plan was to copy a silent node's entries forward. Replay would then race with those copies and need a retry or a lock, and a
missed entry is false evidence of damage. The log is instead a pool of files that grows on demand, so a silent node **pins** the files that it
had written to, and the log continues in others. Nothing that a node needs ever moves. The cost is one working set of space for each
node that falls silent at another time. At the limit, the log refuses batches until those nodes return. A file per silent node, to which
the relay appends the pinned entries once, would remove that cost without the race. It is not built.

At first a new relay pinned all files for each earlier slot. An independent tester, a model, filled the log with one stopped node and two restarts of
the relay. A slot now has the ordinals of its files.

Discarding by directory name alone failed on paper: after two directories are swapped, the first start would discard the
other's entries. The relay therefore reads the manifests, and waits for a minute.

## Wrong guesses and counterexamples

| Case | Consequence | Rule |
|---|---|---|
| The commit sequence counts log entries | After a rollback to 0.4.0, every peer has seen a higher sequence than the segments hold, so all five disks are untrusted. | Segments keep their own sequence. An empty batch follows logged stores within 0.6 s, and its sequence is the reported progress. |
| The slot is written with the first entry | A crash between the manifest and that entry looks like a lost marker. | The slot is durable before the manifest names it. A missing slot is then evidence, unlike a missing marker of segments. |
| A directory is restored from a copy of the running node, and the log stays | Replay has later entries without the sweeps before them, and combines a deleted value with a new mark. | Each entry has the sequence of the node's segments. |
| A new relay continues the chains of the previous one | Duplicate entries, and files that nobody has checked | Each connection has a new staging area and generation. |
| A late batch is refused for space, and the relay then writes it | Replay loads it past a later fence. | A withdrawn batch is never refused. |
| The segments are replayed before the log | The copies of an interrupted evacuation need their space twice. | The log comes first. |
| A cycle leaves its stores to a busy committer | The committer stays busy, and the host never returns to the log. | They wait for the next cycle. |
| A start serves an entry that has no marker, and leaves it in the log | A power loss tears a visible record. | Those entries are copied before the first commit. |
| The maintainer writes no manifest while it cannot create a segment | On a full volume, a clean stop failed in one of three runs of the test, and a start could wait forever. | A detachment needs no new segment. |

## Each change's gain

| Change | Before | After |
|---|---|---|
| The log, for new names only: 40 nodes on 5 cores, 16 callers with 1,000 names each, two runs | 228,000 to 240,000 Puts/s | 341,000 to 348,000 |
| Records written once: one node at 12,500 writes/s for 80 s | 160 MB in the log | 6.5 MB in its own files |
| Peers' progress in one commit per 0.5 s | Up to 8 commits/s per node | 2 |
| Batches above 32 KiB avoid a log whose records survive: values of 4,000 bytes, rewritten after 11 s or more | 30 KB written per Put | 26 to 27 KB; 0.4.0 has 24 to 25 |
| A direct store waits at most 10 ms for a staged batch: slowest write when a needed relay is paused or killed | 180 to 194 ms | 13 to 16 ms |
| A start ends its generation, and evacuates after the recovery: two hosts of the main job restart | 543 to 573 MB/s; up to 1 s before the first commit | 457 MB/s; 0.06 s |

Release 0.4.0 had 474,000 to 537,000 Puts/s in the first row. A profile attributed 45% of the nodes' CPU time to the growth of their
mirrors, and the log was not the cause. Once such a load had no mirror, two alternating runs gave 399,000 and 408,000 against 372,000 and 389,000
for 0.4.0. One idle Put took 1.02 and 1.15 ms against 1.26 and 1.07. Values of 4,000 bytes reached 20,500 and 24,500 Puts/s against 21,200.
Before large batches avoided the log, they reached 27,400 and 14,900 against 18,900 and 23,500, on a disk with other users.

The first write to allocated blocks took 0.52 ms for 240 KiB, and a later one 0.38 ms. Files are therefore reused, but not filled with
zeros, which would double the writes while the log grows.

## Costs

In the first version, a start after a crash read scattered entries, and a clean stop copied the live records and removed the files.

| Case, under load | 0.4.0 | With the log |
|---|---|---|
| Two of five hosts of the main job are killed: time until their 80 nodes serve | 4.4 s | 3.4 s; 3.5 and 4.9 s while a start still copied the log |
| Replay of one of those nodes | 0.10 to 0.19 s | 0.45 to 1.65 s |
| p99 of reads and writes in the 5 s after that restart | 46 and 84 ms | **380 and 225 ms** |
| A host of 8 nodes on 5 cores is killed: time until it is ready | 1.65 to 1.67 s | 1.58 to 2.11 s |
| The same host stops cleanly and starts | 1.61 to 1.80 s | 1.27 to 1.95 s |

Five hosts share this disk, and the 160,000 small reads of replay kept it 85 to 96% busy. Replay took 120 ms of CPU time per
node, half of it in those reads. The supervisor counted I/O wait as idle time, so it started all nodes within 2 s, and their recoveries overlapped.

It now counts I/O wait as busy. In one run of each, with other jobs on the machine, that p99 went from 1,520 and 760 ms to 160 and 196, against 61 and 104 for
0.4.0. The nodes served after 4.7 s instead of 3.4, against 4.6. The pacer delays all starts together by at most 4 s; a host with a disk of its own was not
measured.

## Two promises that the first version weakened

The first version reported only the sequence of the segments, which an empty batch raised every 0.5 s, and persisted the progress of peers with that
batch. A rollback of a whole volume that no peer noticed could span two seconds instead of one. A node also noticed the removal of its directory
only within a second.

| Option for the progress | Result |
|---|---|
| An empty batch before each heartbeat, and a commit for each report | Not built. It needs 5 to 9 commits per second and node, and twice the heartbeats, because a reply would carry an old sequence. |
| The segments' sequence jumps at a detachment | Not built. Release 0.4.0 takes a gap for damage. |
| **Heartbeats also carry the log's sequence, and the record of the peers' progress goes into the log** | Kept. The empty batch remains every 5 s, as evidence of a rollback of the log alone. It follows within 0.1 s while a peer runs 0.4.0. |

| Counterexample | Rule |
|---|---|
| The sequences are compared in lexical order. A start copies the log, which raises the first, and the next start hides the rollback. So did `quoreg detach` in the first version. | Either sequence is evidence. The commit marker keeps both from before the copies. |
| The commit marker is old, so the log's sequence is too low. | It is then unknown, which is no evidence. |
| A disk from before the first attachment has an unknown sequence. | A batch precedes the first entry. |
| An entry with a peer's progress counts as progress, and an idle group writes forever. | Only entries with stores count. |

The relay checks the directories, with one `statx` per entry, because it runs them in a row with warm caches and a node's cycle must not block. inotify
would need one call per cycle, but misses a mount over the directory.

## A host's restart

`bench acceptance --faults kill,roll` had a write p99 of 136 ms after a kill, and 1,200 ms during a rolling restart. A timeline of the disk showed three causes:
40,000 to 50,000 reads per second for 4 s, 40 evacuations at once, and up to 1.5 s in which a write took 10 to 80 ms, because the volume discarded
the log's files that a clean stop had removed.

A benchmark ran four writers like the relay's, with 172 KiB and a marker every 2.3 ms, beside each kind of background work. Without any, a commit took 0.97 ms.

| Background work | Its speed | Commit, p50 / p90 in ms |
|---|---|---|
| One read of 128 KiB at a time, into the page cache | 520 MB/s | 1.2 / 1.5 |
| **The same with 256 KiB** | 670 MB/s | 1.5 / 1.8 |
| The same with 1 MiB | 830 MB/s | 1.9 / 2.5 |
| 256 KiB, each followed by a pause of its duration | 290 MB/s | 1.1 / 1.4 |
| 40 evacuations without a pause | 1,630 MB/s | 5.6 / 6.9 |
| The same with a fixed pause of 20 ms per step | 390 MB/s | 0.9 / 4.0 to 5.6 |
| Discards of 1, 4 and 32 MiB | | Slowest: 1.4, 12 and 10 |

A fixed pause fails, because the nodes fall into step. A pause in proportion to the number of nodes would slow a single evacuation 40 times, and a lock
would let a paused node stop the others. The nodes therefore reserve intervals on one shared word.

| Change, one run at full size | Before | After |
|---|---|---|
| The supervisor reads the log once: disk reads while two hosts start | 160,000 in 4 s | 3,500 in 1.2 s, and about 6,000 of segments and headers |
| The same: replay of one node | 0.33 to 0.85 s | 0.045 to 0.12 s |
| Evacuations share a schedule: mean duration of a disk write while a host stops | 0.5 to 0.6 ms for 0.6 s | 0.1 to 0.2 ms for 1.0 s |
| A clean stop keeps the files: the worst such mean over 0.2 s | 19 ms | 0.3 ms |
| The last two together: write p99 of the rolling restart's worst second | 1,180 ms | 162 ms |

The first version of the read ran only when the supervisor started, and so missed the case in which it restarts all its children. Reads through the page cache
without it gained nothing. The read delays the first node by 1.0 to 1.2 s when two hosts share the disk.

A node's second evacuation compacts the small segments from when its table was growing. About 500 discards per host then raised the mean write to 0.6 ms.

| Option | Result |
|---|---|
| Removals take part in the schedule | The stop waited for them, and took 1.6 to 2.2 s instead of 1.0. |
| The surplus files stay recyclable until a poll removes one | They were reused first, and never removed. |
| **They are set aside, and each poll removes one** | Kept. With three writes in progress instead of two, a stop takes about 0.8 s. |

The goal of 20 ms is missed. The write p99 was 90 and 122 ms after the kill, and 42 and 174 ms during the rolling restart, in two runs on a machine of varying speed.
In the slow seconds a disk write took 0.1 to 0.3 ms on average, and the machine used 23 to 25 cores, with transfers, the copies of mirrors and TLS handshakes added to the load.
When a relay was killed, its 40 nodes evacuated and committed directly for 1.2 s, and the worst second had a write p99 of 18.6 ms.

## The log's own gain

The main job ran with a scratch build in which no node attaches, directly after the same commit with the log. These are steady seconds of one such pair.
An earlier run without the log had writes of 34 / 92 ms.

| | Without the log | With it |
|---|---|---|
| Reads, p50 / p99 in ms | 2.7 / 7.1 | 2.0 / 4.2 |
| Writes | 30 / 106 | 9.3 / 12.6 |
| Cores of nodes and relays | 6.2 and 4.6 | 3.7 and 5.2 |
| Disk writes per second, MB/s, and busy time | 67,000, 527, 98% | 12,000, 401, 61% |

## Other loads against 0.4.0

Two alternating runs of each, on 4 cores with the Go client and no TLS. CPU time is that of nodes and relays per Put. Values have 100 bytes unless noted.

| Load | 0.4.0 | With the log |
|---|---|---|
| New names on 20 nodes, 16 callers with 1,000 each: Puts/s | 543,000 and 556,000 | 515,000 and 547,000 |
| New names at 100,000 per second, 20 per call: p50 in ms, CPU time in µs | 4.8 and 6.2; 22.2 and 22.6 | 5.5 and 5.4; 22.4 and 22.2 |
| Names that are rewritten only after the retention, 128 callers with 10 each: Puts/s | 224,000 and 213,000 | 229,000 and 214,000 |
| The same with 4,000 bytes | 26,700 and 25,200 | 26,800 and 25,500 |
| Loading 10 million records into one group: Puts/s | 552,000 and 649,000 | 560,000 and 831,000 |
| 50,000 random overwrites per second of those: p50, p99 and CPU time | 2.2 and 1.7; 152 and 19; 27.1 and 28.8 | 1.7 and 1.5; 244 and 3.4; 27.9 and 30.9 |
| Their host is killed, or stopped: seconds until it serves | 8.2 and 10.0; 8.5 and 10.9 | 8.9 and 7.3; 9.1 and 8.6 |
| The same for a host of 4 nodes with 100,000 records each, twice in one run | 0.80 and 0.79; 0.93 and 1.01 | 0.75 and 0.87; 0.88 and 1.08 |

At full size, 80 killed nodes served after 4.8 to 5.5 s in three runs, against 5.0 s in one of 0.4.0. A rolling restart of five hosts took 12 and 13 s, and **17 and 18 s**
after later changes to the supervisor's starts and stops, against 15 and 15.4 s. The evacuations at the five stops are about 4 s of that.
