# Third promise check

A model that wrote none of the code repeated the [second check](second-promise-check.md) at `13497fd`, on Linux with
2 cores. It found no wrong answer and no lost acknowledged write. Every check ran once, with unchanged limits.

## Promises

```sh
go test ./test/faults -run TestPromises -v -promise-check
```

| Promise of the requirements or `docs/guarantees.md` | Result |
|---|---|
| P1: an acknowledged write is durable at a majority. | Three hosts returned every name after all five were killed. |
| P2, P4: each name is linearizable, with Create and Lookup. | 275,273 operations. An added stale read was rejected. |
| P3: operations finish with a majority. | Only short deadlines and failed gateways caused errors. No refusal by R24. |
| P3: without one, they wait or fail. | 0 of 4,672 succeeded with three hosts paused. |
| P5: a restarted replica returns no older version. | 0 of 4,608 succeeded with two stale hosts and a wiped one. |
| P6: p99 is under 20 ms during a pause of 10 s. | In the demo, 6.5 ms for affected reads and 15.2 ms for writes |
| Main job: the same with two crashed replicas | In the demo, 5.8 ms and 12.8 ms |
| P7: a hot record is correct and stalls no neighbor. | Its tests in `go test ./test/faults` passed. |
| Write order, and errors that mean "not applied" | Passed, as part of the history |
| A scan repeats no name and reads each linearizably. | 176 Go scans and 113 `SCAN` iterations |
| Reclamation changes no answer. | 1,331 tombstones were reclaimed during the history. |

`quoreg demo --max-p99 20ms` passed: 0 of 1,505,228 operations failed, and the highest p99 of a phase was 17.8 ms. The
limit applies to phases. **In one second after the restart, the write p99 was 23.0 ms.** One run gives no pass rate.

The default tests of `test/faults` and of the packages `process`, `recovery` and `table` passed.

## Indexes in huge pages

The indexes use huge pages only from about 20,000 records per node, so a temporary test ran node processes and a gateway
with 150,000 names. It shared the cores with `TestPromises`. After each step, a Go scan and a gateway `SCAN` had to
return exactly the expected names, each once, and the Go scan their values.

| Step | Names | Huge pages of one node, records included |
|---|---|---|
| Growth | 150,000 | 30 MiB |
| Two members killed, one of them wiped, both restarted; then two others killed | 150,000 | 30 MiB |
| 120,000 Deletes; then those two restarted | 30,000 | 20 MiB |
| `group add` | 30,000 | 14 MiB |
| `reclaim`, which reported 120,000 tombstones | 30,000 | 12 MiB |
| Every name written with a new value | 150,000 | 22 MiB |
| All ten nodes killed, and three of each group restarted | 150,000 | 20 MiB |

Sixteen blocking callers ran through the first five steps, with no error. They made 11,102 writes and 45,332 reads of
single-writer counters, each read checked against every earlier completed read and write, and 28,050 reads of retained
names.

## The last two commits

**`1e50785`, waiting through a pidfd: the demo and the fault tests are as strict as before.** A pidfd becomes readable
at an exit and not at a stop, and polling it reaps nothing. `command.Wait` still provides the exit status and precedes
the report of the exit, and `Pause` still waits for the stop. After any error, the old blocking wait applies. No signal,
workload, limit or verdict changed, and `test/faults` is unchanged since `7e72f33`. The commit removes a stall of the
measuring process, so the latency that it saves is **a correction of the measurement, and not a faster store**.

**`13497fd`, pacing the first chunks: no fault found.** The recovery quorum is unchanged, and pauses are scheduled only
while three peers serve. It has two costs, both found by reading:

- At 1,000 to 25,000 stores per second, a recovery takes up to 0.5 s longer, during which the member counts as down.
  That time also counts toward a running grace period of R17, which is 2 s by default.
- `store_rate` replaces `is_busy`, so nodes from before and after the commit lose that hint between them. Only pacing
  depends on it, and no tagged release has `is_busy`.

## Not checked

The required scale and operations per core; latency with replicas cut off, and of P7; power loss on real disks; wrong
clocks; `backup` and `restore` during faults; macOS; mixed versions; the simulator, mutations, soak test, race detector
and other test packages; the earlier [outage of 150 nodes](final-promise-check.md#150-nodes-on-2-cores). The changes
since `7e72f33` to flushes, commit pacing and event loops were not read, and no check was directed at them.
