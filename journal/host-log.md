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
| Reads through the page cache | Not built. R21 excludes it, and cached pages slow the relay's direct writes. |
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
| The maintainer writes no manifest while it cannot create a segment | On a full volume, a clean stop failed in one of three runs of the test, and a start could wait forever. | A detachment needs no new segment. |

## Each change's gain

| Change | Before | After |
|---|---|---|
| The log, for new names only: 40 nodes on 5 cores, 16 callers with 1,000 names each, two runs | 228,000 to 240,000 Puts/s | 341,000 to 348,000 |
| Records written once: one node at 12,500 writes/s for 80 s | 160 MB in the log | 6.5 MB in its own files |
| Peers' progress in one commit per 0.5 s | Up to 8 commits/s per node | 2 |

Release 0.4.0 had 474,000 to 537,000 Puts/s in the first row. A profile attributed 45% of the nodes' CPU time to the growth of their
mirrors, and the log was not the cause.

The first write to allocated blocks took 0.52 ms for 240 KiB, and a later one 0.38 ms. Files are therefore reused, but not filled with
zeros, which would double the writes while the log grows.

## Costs

A start after a crash reads scattered entries and copies them, and a clean stop copies them and removes the files.

