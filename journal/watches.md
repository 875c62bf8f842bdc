# Watches

## Problem

Dispatchers polled. With 100,000 drivers, an index fed by `Scan` lagged 519 ms at the median and reread 78% unchanged records.
A leaderless group has no log to follow, and a member's record may never reach a quorum. So a member sends only a hint, and every
event is an ordinary Get (R34). The target is one watcher for all 500,000 writes per second, with a p99 lag under 50 ms.

## Changes to the first design

These were decided by reasoning. The rejected options were not built.

| First design | Built | Reason |
|---|---|---|
| Read at the first hint. | Read at the third, or after 20 ms. | The first hint precedes the write's completion, so its read often returns the old version. After three, one read must return a newer one. Measured: 1.00 reads per write with five streams, and with three. |
| If a read stays below a hint, query a quorum that includes the hinting member, and write back. | Ask the members to list the name again every 500 ms, and read it again. | It needs no new kind of operation, and a watcher gives no abandoned write effect beyond what any Get does. A wiped member ends the loop by itself. The cost is two reads per 500 ms for each record at a minority, until repair. |
| A known name that a listing lacks is a hint. | A higher sweep makes the client read the known names below it. | A name vanishes without a tombstone only by a sweep or a rebuild. The first rule also misses a case: a name is deleted and swept while the client is cut off from its owner, and the shard then moves to a group whose stream never ended. |
| An event's version is (sweep, tag). | Results are compared for equality. | The reads of a name do not overlap, so they are in order already. |
| Listings may omit tombstones. | They list them. | A tombstone at one member can complete at two others whose streams are missing. |
| A stream counts only under the current placement. | Only the barrier of a snapshot does. | A move's copies arrive as hints, so no change of a placement needs a new listing. |
| A member may combine the hints of one name. | It does not. | The commit then only copies 41 bytes per record. |

The engine keeps tags and no values, so its memory does not depend on their size. A new watcher therefore reads its names again,
and overlapping snapshots share only the reads that coincide.

Hints come from the table's change handler, under its lock. A hook after the merge would let a Get see a record that a later
barrier misses, and a hook before it would race with the listing. Without a stream, the handler is nil: two branches per chunk of
64 overwrites, and one atomic load per commit. That was not measured, because it is far below the noise of a run.

## Measurements

A separate process attached watchers to `quoreg bench acceptance`, with TLS. **Lag is from the start of the write,** so it includes
the write's own 5 to 7 ms. Everything shared 4 cores, and other programs used the disk. The load was 25 nodes, 200,000 names
and 50,000 writes per second.

| Watchers | Events/s | Lag p50, ms | Lag p99 per second, ms | With 2 of 5 paused | Watcher's cores | Snapshot |
|---|---|---|---|---|---|---|
| 1 of all names | 50,000 | 14 to 16 | 19 to 26 | 23 to 24 | 0.31 | 1.3 s |
| 300 of 40 regions | 377,000 | 14 to 15 | 20 to 27 | 18 to 24 | 0.33 | 2.5 s, with a p99 of up to 118 ms for those that are synced |
| 10,000 of one name each | 2,500 | 14 to 15 | 19 to 26 | 19 to 28 | 0.19 | 0.13 s |

In a run with disk stalls, the lag followed the writes' p99, up to 612 ms. At half the load, the p99 per second was 26 to 57 ms while two zones
were killed and restarted, and at most 69 ms while three groups were added. Each node sends about 90 frames per second per stream.

| Change | Own effect |
|---|---|
| Iterations of a busy engine 3 ms apart, instead of 1 ms | 0.41 to 0.31 cores, for 3 ms of lag. Wakeups and socket calls, not hints, were most of its profile. |
| A commit starts the nodes' flush, instead of a timer | Wakeups of 25 nodes per second, in three alternating runs: 13,200, 19,100 and 21,800 without a watcher; 21,000, 21,500 and 22,900 with the timer; 13,100, 20,000 and 20,700 with this. Their cores were 0.48 to 0.67, 0.70 to 0.75, and 0.61 to 0.76. The gain is within the noise of the disk. |

### At full size

One run with 200 nodes, 2 million names and the main job never reached `synced` in 22 s, so **the lag at full size is not measured.**
The engine handled 2.5 million hints per second in 17,400 frames, with half a core for its task. The process used 1.6 to 2.2 cores, with up to
300,000 reads per second. The main job's p99 was 13 ms for reads and 39 ms for writes; its median second had 5 and 16 ms. The run showed two faults:

- The snapshot read 55,000 names per second. It took the shards in order, which belong to one group, and a group had 1/40 of the limit on
  reads. It now takes them with a stride, and a group may use what the others leave. At 50 nodes, 600,000 names took 2.9 s with their listing.
- Each stream could list 512 KiB ahead, which is 100 MB for one iteration. Each request now grants a share of 1 MiB.

A second run ended after 5 s, by a timeout of its own script. Its heap stayed under 370 MB, against 600 MB, but the listing was slower, at 4 to 5 million hints
per second against 7, and the writes' p99 was 18 to 30 ms meanwhile.

## What the tests found

- A move was noticed 100 ms late, because the interval between directory exchanges also applied to a new placement.
- A burst of large values ended a consumer that had taken every event. The limit now counts only the events that it could have taken.
- By reading: one value of 1 MiB with a thousand watchers would have exceeded the limit on all pending events. It now counts once.

With watchers in every run, 3,600 new seeds of the simulator passed before the last two fixes, and 500 after them. Each of 14 mutations fails a directed schedule.
