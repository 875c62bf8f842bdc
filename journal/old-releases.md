# Code for old releases, dead code and repeated logic

## Problem

Go code outside tests grew from 65,000 to 95,000 lines between 0.4.0 and 0.5.0. Only 0.4.0 has to run beside 0.5.0, while
the stored data of every release has to open. We expected to find much code that served older peers, that a redesign
had replaced, or that was written twice.

**That guess was wrong.** The deletions removed 71 lines outside tests. Merging the repeated logic added 4, and splitting
files added 86 of package clauses and imports. The code is large because of what it does.

| Change | Outside tests | Tests |
|---|---|---|
| Comments and one probe for releases before 0.4.0 (779c18f4) | +29 −37 | +1 −1 |
| Fallbacks for those releases (98ab5d70) | +31 −70 | +14 −18 |
| Declarations that only tests used, or nothing (5b251ca7) | +9 −33 | +15 −10 |
| Repeated logic (8e10fbbb, and the stopped replica) | +141 −137 | +24 −17 |
| Repeated setup of tests (19635103) | | +133 −151 |
| Files split by job (0c3771b5) | +1,372 −1,286 | |

## Releases before 0.4.0

The candidates were every mention of a release in the source, and every wire field that 0.4.0 added to 0.3.0. Each was
compared with what the source of 0.4.0 sends and reads.

### Deleted

| Code | It served | Why 0.4.0 does not need it |
|---|---|---|
| Equal shard weights and sizes when a node reports no usage, with `errNoUsage`, the request's disguise as an inspection, and the second pair of `PlanBalance` and `PlanRemoval` | Nodes of 0.2.0 | It answers `IsUsage`. |
| `CommittedRecordCount` as the progress of a recovery | Nodes up to 0.3.0 | Its `RecoveryProgress` is at least 1. |
| Recognizing a `nodes` command by the port of its relay, in `check-stop` | Nodes of 0.2.0 | It reports `Supervisor`. |
| Empty TLS variables in the children of `nodes`, and their test | A supervisor of 0.2.0 | It passes none. The relay now refuses them like every command, which a test checks. |
| Reading `nodes --help` to look for `--relay-port`, in `bench acceptance` | 0.1.0 | It has a relay. |
| About 25 remarks on what 0.2.0 or 0.3.0 omits, ignores or needs | Readers | They explained no remaining code. |

The simulator has no mode and no mutation for these releases: its imitations of an earlier release all describe 0.4.0.

An independent tester, a model, ran the change on real processes beside 0.4.0. A history of 90,181 operations with TLS, through
`group add`, `group remove`, `rebalance`, `replace --host`, kills and wipes, had no wrong answer. A supervisor of either release
started children of the other, with and without TLS.

### Kept

| Code | Reason |
|---|---|
| Storage format 1, a missing commit marker, temporary files without blocks, and the freed sweeps of a copy that 0.3.0 has started | Stored data |
| An incarnation counter that reaches the clock | A stored directory may hold incarnations that 0.3.0 took without a reservation. |
| Reading backup formats 1 and 2 | Stored data |
| `backup --format-version 1` and `--batch-interval` | The user guide of 0.4.0 describes them. |
| `TransferReply.IsUsage` | The commands of 0.4.0 discard a reply without it. |
| `TransferRequest.AcceptsPages` | A node of 0.4.0 sends pages only on request. A node that always sent them would save one condition, but a forgotten client of 0.3.0 would then skip records without an error. |
| A zero `JoinRequest.ReplacedIncarnation` | It looks like a fallback for the commands of 0.3.0, but `group recover` sends it. |
| A Delete in a full group that fails without awaiting members that are down | Its comment cited 0.3.0. Without it, two members at their capacity and one that is down would turn `ErrNoSpace` into a timeout. |
| The length check of `ParseFlushEnd` | Any frame can be short. |
| The `lock` file beside the lock on the directory | It also excludes other hosts on a network file system. |

The wire version stays 2, which 0.4.0 requires. Nothing therefore refuses a process of 0.2.0 or 0.3.0; it is only untested.

## Dead code

| Method | Result |
|---|---|
| `deadcode -test ./...`, and `unused` | Nothing |
| `deadcode ./...` | `AppendMarkedRecord` and `SplitSectionID`, which only tests called |
| Counting the references, reads and writes of each declaration with `go/packages` | Also `hostlog.Node.IsStaged`, two planners, the fields `watch.Stats.EventCount` and `localcluster.Cluster.AdminTLS`, and a variable of the table's tests. `deadcode` treats the exported methods of a type that reaches an interface as live, and ignores fields. |
| Coverage of the simulator and the in-process tests, over `admin` and the layers from `pacing` to `node` | 92.6% of the statements. Each function without coverage has a caller outside tests, so no remains of a replaced design showed up. |

`admin.Client.MoveShards` and the watch checker of `bench/history` have only tests as callers, and stay: the simulator needs
single moves from the private mover, and several test packages share the checker.

Every remaining `any` is a type parameter, a format argument, a value to encode as JSON, or part of a library's signature.

## Repeated logic

A comparison of lines listed about 440 pairs. Of the 407 that were classified, 269 were import blocks and 65 were
constants, fields or variables of a similar shape. A comparison of the token sequences of function bodies found the real ones, which are
mostly shorter than six lines.

| Now written once | Copies |
|---|---|
| `Directory.ListPlacementGroups`, `Runs` and `LimitToRun` | 3 each |
| `cluster.NewRemovalCheck` | 5 |
| `cluster.NewStatusRequest`. A gateway's error now names a member that does not serve by its address, as the commands do. | 2 |
| `rawsocket.NewUnpolledFile`, the coordinator of `admin`, and the supervisor's stopped replica | 2 each |
| The simulator's new client, and its check for idle clients | 6 and 3 |

None is on the path of a Get or Put. 60 simulator seeds had the same trace digest before and after 8e10fbbb.

| Left alone | Reason |
|---|---|
| The epoll loops of the gateway, the reactor and the load generator | They watch different events, and a shared one would add an indirect call per event. |
| The prefetching loops over a leaf of the table | Likewise, per record |
| The two histograms | Their buckets are published as metrics, and only one needs atomic counters. |
| The starts of `node`, `relay` and `gateway`, the error checks of commands, and lists of metrics | They have the same shape and different content. |

## Large files

The largest file outside tests had 435 lines. Nine files with several jobs were split by moving declarations: the
maintainer, attachment and store of `storage`, the maintainer of `hostlog`, the engine of `watch`, the messages of `wire`, and the spare,
its plan and the plan of a rebuild in `admin`. The 22 mutations that were run again on those files are still caught.
