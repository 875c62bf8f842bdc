# Design review

A model that wrote none of the code followed a Put, a Get, a recovery and a move through it, against R1 to R22. It did
not read the commit and compaction code of `storage`, the table or the gateway. It found no violation of a rule.

## Suspected faults that were not

| Suspicion | Why it cannot happen |
|---|---|
| A store is acknowledged under the old placement after a move has read its range | The commit task runs both the acknowledgement and the publication of a placement, and merges the record before either. |
| A query sees the old placement and the dropped records | It reads the directory under the table's lock, and a drop follows the publication. |
| A recovering node drops streamed records because its placement is older than the peer's | A record that its old incarnation helped to acknowledge reached the peer before the new incarnation did, so the first directory exchange brings its placement. |
| An operation stays in the lock-free inbox with nobody to drain it | Callers skip the mutex only while another is about to take it or a flush timer is set, and every unlock drains. |
| `Cancel` misses an operation that is between two lanes | Admission reads the deadline again. |
| Stores of one name in a batch lose a write by sharing the highest tag | All are marked as sent, and a quorum then holds a tag at least as high as each. |

## Faults found

- **A connection kept the read buffer of its largest frame.** 150 more idle clients that had each written 1 MiB once
  raised a node's resident memory from 25 MB to 242 MB, outside `--max-memory-bytes`. With frames above 256 KiB read into
  a pooled buffer, it went from 27 MB to 37 MB. Each figure is from one run.
- **The client linked the node's table,** because `transfer` had two jobs. The node's half is now `replication`.
- **`Dial` neither parsed nor copied its seeds.** A space after a comma appeared as `ErrUnavailable`. It now shares
  `hostport` with the command line.
- **The variable of `--max-p99` was `QUOREG_MAX_P_99`.**
- **A coordinator never releases the lanes of a removed group.** This is not fixed. The memory is bounded by the number
  of groups ever seen, but those lanes still count when the queue limit is divided, and `CheckCapacity` takes them for
  free capacity, so that overload is again refused per operation.

The race detector reported nothing in the tests of the root package with instrumented nodes, the fixture tests, the
tests of `admin`, and a `demo` at 1,000 operations per second. It cannot see the table's mapped memory.

## Duplication

A text comparison of the tree found import blocks and declarations, and no shared logic. Comparing function names found
the real copies: wait and error helpers of tests (now `testkit`) and the list of live groups. `deadcode -test` found no
unreachable function. Three similarities remain on purpose:

- The workloads of the fault, admin, gateway and simulator tests share `history`, and each accepts different failures.
  One workload with options would make it easy to loosen one of them.
- The load generator's RESP reader does not allocate, and that of the tests keeps the exact bytes.
- Each `sync.Pool` is a one-line declaration.

## Fixtures

Checked-out data directories are copies under R18, so the five never form a quorum and the test needs a forced recovery.
That merges the disks, and would hide a replay that loses different records on each, so another test opens each alone.
Members have fictitious addresses, because recorded loopback ports could belong to other programs in a later run.

## Review of pacing, idle heartbeats and write partitions (43bbf35 to 3aeb498)

Real processes ran on one shared machine with two cores.

### Idle heartbeats widened the window of R18

A member that committed a write just after it had received a heartbeat skipped its next tick, because less than a second
had passed. If the sender had missed the write, it stayed idle, so the new progress could go unreported for up to 2 s.
With the other three members down, a rollback 1.02 s after the write left the disk trusted in 7 of 8 seeds, and in none
with idle heartbeats disabled. The existing tests start all members together, so their timers coincide. A change after
an agreement now sends a heartbeat at the next tick, and all 8 seeds detect the rollback.

### The 5 s demotion hid a slow member

Members were ordered by the end of their demotion, so one demoted for 1 s stayed ahead of those demoted for 5 s. In the
simulator, requests to one member were held for up to 15 ms during the 6 s after an event, for each member in turn. The
table counts the reads above 2 ms, of 2,000, with one seed. Hedge counts concealed the effect (57 against 25).

| Event | 1 s demotion | 5 s | 5 s, ordered by start | 5 s, ordered by start only with three or more outages (chosen) |
|---|---|---|---|---|
| None | 18 | 18 | 18 | 18 |
| The client's packets are held for 200 ms | 13 | 823 | 10 | 5 |
| Rolling restart | 8 | 766 | 6 | 85 |
| Two members pause alternately | 14 | 747 | 18 | 747 |

The chosen order changes nothing after an outage of one or two members. There, a slow member is still preferred to a stale
one for 5 s. Always ordering by start would remove that, but its cost in stale reads under full load was not measured.

### A batch interval could exceed the timeout

With `--timeout 500ms` on a healthy cluster, `bench --records 2000 --rate 2000 --duration 2s` got 1,892 errors with
`--batch-interval 1s`, 50 with `500ms` and none with `250ms`. The errors blamed the quorum. An operation on a moving shard
waits once for each group, so the gateway now requires a timeout of four intervals.

### Checks without findings

- Reading the scheduler found no stranded or starved operation, no timer that spins and no breach of the inbox invariant.
- `status` and `check-stop` do not use the heartbeat count. Only `quoreg_group_tolerated_failures` does.
- Eight invalid or extreme uses of `--write-gateways` gave a clear error or a correct run.
- No changed test is less strict. Drawing a batch interval changes the schedule of every simulator seed, so earlier
  sweeps do not cover these schedules. Seeds 0 to 1,249 pass with the fixes.
- Each of nine mutations of the heartbeat, gossip, slot and demotion logic failed a test, and each of the six tests in
  `idle_test.go` and `batching_test.go` failed for at least one.

### Quoting in `scan`

`perf` showed the four busiest functions of `strconv.Quote` at 23% of the samples. A table of quoted bytes and a reused
line buffer replace it. The sorted output has the same SHA-256. Alternating runs of `quoreg scan bench/ > /dev/null`,
with 1 million binary values of 100 bytes on a `dev` cluster:

| | Elapsed, s | User and system CPU, s |
|---|---|---|
| `strconv.Quote` | 5.00, 5.84, 4.93 | 5.49, 6.49, 5.53 |
| Table | 3.48, 3.58, 2.95 | 3.67, 3.75, 3.13 |
