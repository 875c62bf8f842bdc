# Design review of the second release

## Problem

The second release replaced the coordinator's data path, and added relays, reclamation and a new recovery transfer.
These parts were written in parallel, and had not been run together under the race detector or the linters.
`docs/architecture.md` still described the previous coordinator. A model that had written none of the code followed a
Put, a Get, a relayed frame, a recovery and a reclamation through it.

## One data race, with an effect on safety

`go test -race` failed in `TestSilentPeerDoesNotKeepItsPartitions`. `platform.Await` had a named result that its
callback also assigned. That was correct for commits, which either return an error or call the callback.
`Receiver.MergeTable` does both: it runs two tasks, one in `start` and one that reports to the callback. If the first
failed as the second ended, the callback could overwrite the error with nil. Recovery could then count a peer whose
records it had not merged, against R16.

The lost error itself was not observed, because the window is a few instructions long. The simulator cannot reach it,
because it runs one task at a time. The result is now a local variable.
`TestAwaitKeepsErrorOfStartDespiteConcurrentCallback` fails under `-race` without the fix.

The race detector reported nothing else in the tests of the client, gateway, network, node, platform and storage layers,
or in an acceptance run with 25 nodes, a pause and a kill. That run had no wrong answer, but 17% of its operations failed
on two cores with a load average of about 30. Without the race detector, none failed.

## Changes without an effect on behavior

| Finding | Change |
|---|---|
| Nothing set `Pacer.Override`. | It is removed. `deadcode` reported only the public `LoadTLSConfig` and four functions that tests use. |
| `node/maintenance.go` held the periodic task and the heartbeat protocol. The status was divided between two files. | `heartbeat.go` and `status.go` |
| The limits of a node were in eight files. | `node/limits.go`. The coordinator's limits for scans and slow members also moved to its `limits.go`. |
| The coordinator and the gateway repeated the lists of kinds that `abd` defines. | `Kind.IsPlainWrite`, `Kind.HasInputValue` and `Kind.IsRead` |
| Three places converted the wall clock to microseconds. | `platform.ReadUnixMicroseconds` |
| A control call named its snapshot `basis`. Times ended in `At`, `Since` or `Time`. | `snapshot`, and `Time` for the names that were found |
| 13 `if` and `switch` initializers assigned to fields, and about 120 lines exceeded 120 columns. | Separate statements, and wrapped lines. Struct tags cannot be wrapped. |
| The architecture page had become wrong without any check failing. | `test/architecture` compares its table of layers with the imports. |

A search for repeated runs of six lines found import blocks and tables of metrics. The repetitions above were single
lines, and only reading found them. No Go file has 500 lines.

## Considered and kept

| Finding | Reason |
|---|---|
| `cluster.Gather` and the event loop both wait for a quorum. | They share the rules (`quorum.Collector`, `abd.SelectRecord`) and the ranking of members. What differs is the scheduling: blocking control calls against batches without a task. |
| There are two pacers, `platform.Pacer` and `commitPacer`. | One follows the CPU cost of a flush, and the other the queue of a disk. They share only a moving average. |
| The gateway and the load generator each wrap epoll. | The gateway waits inside the Go runtime's poller, and the generator never waits for an event. About ten lines are the same. |
| Writes to one name are combined in `PutMany`, in the gateway's runs and in `abd.RequestBuilder`. | The first two must keep the caller's order, and the third combines concurrent operations. |
| `platform/metrics` imports the gateway, the coordinator and the relay. | It is above them despite its path. The architecture page says so, and its test exempts it. |
| `protocol/wire` imports `platform`. | It needs only the type `Role`, and performs no I/O. |
| `node` imports the coordinator. | A reclamation cycle must read by R27, and a second implementation of that rule would be a larger risk. |

## Late changes

The first full test run after stores went to all five members had four failures.

| Test | Cause | Result |
|---|---|---|
| `TestDrainAnswersAcceptedStoresAndRefusesLaterRequests` | It lost one of its three stores together with a flag. | It sends three again. |
| `TestRecoveryStopsYieldingWhenGroupLosesQuorum` | Its first small stores were already slow, so members took that latency as usual and rarely paused a transfer. Recovery with a quorum took 68 to 328 ms of virtual time, against 42 to 88 ms without one. | The load now starts 500 ms before the disks become slow: 509 to 528 ms against 40 to 60 ms. The assertion and the seeds are unchanged. A recovery that always pauses fails on all eight seeds. |
| `TestEventLoopsTimeOutAndMoveToTheNextGateway` | It timed out at a load average of about 28. CPU starvation is the probable cause, which was not confirmed. | It is unchanged, and passed four of four runs at a load average of 11 to 18. |
| `TestF38SlowReadersOfLargeValuesCostBoundedMemory` | Each reader stopped after 10 MB, yet all had to be connected when the last one finished. The gateway closes a reader that has stopped for 1 s, as documented. | Readers continue until the assertion, which is unchanged. |

The second row also describes the product: a member whose first stores are slow does not slow transfers down.

The review also read the four fixes of `second-promise-check.md` with their directed tests, and found no fault. It did
not read the recorded check. Of the tests that changed with five-member stores, one was removed with the delayed
acknowledgements that it covered. Another now requires five stores and completion after three replies.

## After the aligned flushes

A second model review followed the same five paths. It found no unused constant or function, about 25 sentences and comments
that no longer matched the code or were easy to misread, and long lines. Those are fixed. These findings remain:

- `ScanPage` can return values, but only the simulator and the fixture tests ask for them.
- `MinRelayedGroupCount` is the threshold for redundant queries, and also for the members per relay.
- `node/repair.go` also measures the rate of stores.
