# Promise check of release 0.5.0

A tester that wrote none of the code, a model, recorded what clients sent and received on real processes during faults, and checked
that record against the promises of the user guide. Earlier checks had covered watches, expiry, spares and the host log separately. This one uses them together.

**At `341e6ab5`, nine runs with 993,602 operations and 394,504 watch events had no wrong answer and no lost write.** Four commands of one pipeline timed out although a quorum was reachable, which misses P3.

## Method

Five hosts run `quoreg nodes` with five groups, a relay and a host log, beside an idle spare. Each host is a network namespace, and a router between them drops packets. All share
four cores and one disk. Three lasting Go clients, many short-lived ones and two gateways send every kind of read, write and scan. Names have several writers, and a third of the values have a deadline.
Seven watchers follow overlapping names and prefixes, through both interfaces. One of them is slow, and one uses keyspace notifications.

| What runs | Details |
|---|---|
| Faults of two hosts at a time | Kill, pause, stop, wipe, an older copy of the disk, and partitions that are complete, one-way, lossy, moving, or only between some parties |
| Larger faults | Three to five hosts at once, and an absence of 17 s across a reclamation. Every run ends with a crash of all nodes and relays, and a read of every name. |
| Loss of a host | A spare or `replace --host` takes its members while another host fails. The host then returns with its disks. |
| Beside those | Faults of relays and gateways, `group add`, `rebalance` and `group remove` with interruptions, `reclaim`, and compaction |
| In some runs | Writes that reach only a minority, overload, round trips that change between 0 and 80 ms, 120 nodes without relays, and hosts and gateways of 0.4.0 |

The checker shares no code with the product. For each name it searches for an order of all operations, in which an expiry is a step that may occur from the deadline on.
A watch's events are reads that must fit that same order. The harness is not in this repository.

## Promises and their controls

Each control is a build with a deliberate bug. All but the first are in `scripts/mutations`. They ran on commits from before the final one.

| Promise | Check | Control | What the checker reported |
|---|---|---|---|
| P1 | The reads after the final crash fit the order. | Replay omits the host log. | 230 names |
| P2, P4, P7, scans, and errors that mean "not applied" | Each name has an order. A scan repeats and omits no name. | `no-write-back` | 841 names |
| P3 | No operation fails while its group has a quorum. | No build; the defect below | 515 operations |
| P5 | The same order, after a member returns with an old disk and the other holders pause | `no-recovery-on-restart` | 33 names |
| Timestamped writes | The order respects timestamps and their ties. | `put-at-without-query` | 291 names |
| Write order | An abandoned write cannot follow a later Put or Delete. | `counter-ignores-clock` | 324 names |
| No deleted name returns | The same order, across reclamation | `sweep-keeps-values` | 69 names |
| Watches: never ahead, backward or repeated; complete at `synced` | Events fit the order, and so does the view at `synced`. | `watch-omits-listing` | 129 names |
| Watches: complete | A view is at most 8 s old, apart from outages and overload, and 1 s at the end. | `watch-ignores-move` | 101 names |
| Expiry: not early, and never of a newer write | The order | `expiry-tag-from-deadline` | 3 names |
| Expiry: absent after the deadline | No later read returns the value, and its deadline is stable. | `expiry-scan-lists-overdue` | 9 reads |
| Quotas | No refusal below the quota, and no write above 104% plus 1.5 s of writes | `quota-ignores-other-groups` | 166% |
| Spares | The order, and no replacement during a suspension | `spare-ignores-suspension` | 2 replacements |

Three controls passed at first, which showed gaps in the faults. No fault had outlasted a reclamation, no old disk had held one of only three copies, and a spare never replaces two
silent hosts anyway. Each gap got its own fault, with which the control failed.

## Runs at `341e6ab5`

| Load and faults | TLS | Seconds | Operations | Watch events | Failed with a quorum | Highest usage of the quota at an accepted write |
|---|---|---|---|---|---|---|
| Drawn from all faults, with minority writes | No | 90 | 157,091 | 78,209 | 0 | 107% |
| The same | Yes | 90 | 148,196 | 79,372 | 0 | 104% |
| Changing round trips | Yes | 70 | 57,027 | 21,486 | **4** | 107% |
| 120 nodes without relays | No | 60 | 141,248 | 26,493 | 0 | 103% |
| The same | Yes | 45 | 82,345 | 16,692 | 0 | 112% |
| Overload, with hash tags | No | 70 | 100,391 | 47,264 | 0, and 446 in overloads | 113% |
| Lost hosts, long absences, old disks and outages | Yes | 70 | 117,240 | 64,448 | 0 | 102% |
| Similar, with spares that act after 3 s | No | 70 | 116,627 | 60,540 | 0 | 113% |
| Mixed with 0.4.0 | Yes | 45 | 73,437 | | 0 | |

The runs had 60 rounds of host faults, 149 faults of relays and 44 of gateways. Spares joined 11 times, 31 groups were added and 26 removed, 41 `reclaim` commands succeeded, and about 1,800 segments were compacted.
56,667 writes had a deadline, and the quota refused 41,533. The search finished for all 105,365 names, and rejected each of 2,700 histories whose final read had been falsified.

Failures during a deliberate outage, of a paused or killed gateway, or with a deadline of a few milliseconds do not count against P3. Of the 446 in overloads, all but one were refusals as overloaded.
A separate instrumented run showed that a quarter of the flushes to 120 nodes exceed 64 connections, so that queries go to three members.

A tenth run ended without a verdict. Its harness copied a crashed host's directory, ignored the result of `detach`, and started 0.4.0 on it, which refused the format. In a repetition, `detach` refused such a copy and said what to do.
The mixed run above replaced it, with fewer kinds of faults and no old disks. Three further planned runs did not fit into the time.

Before that commit, 22 runs on earlier commits had 3.0 million operations, and no wrong answer either.

## Findings

**A quota can be exceeded by several seconds of writes.** The manual said one. Runs accepted writes at up to 155% of the quota, which was 4 s of them. In the run that I traced, two of the three answering members had
missed writes, so only one objected. The manual now says "a few seconds". The check kept its limit, and so still reports such runs.

**Operations time out after a host has lost its large packets.** An [earlier test](load-independent-test.md) saw that once. A fault aimed at it failed 515 and 99 operations in two runs, and `ss` showed the node's end of
the connections in backoff for 3 to 6 s. The [only short fix was rejected](lossy-networks.md#backoff-at-the-nodes-end), so it is a known issue.

**The first call of a new client timed out once**, with two hosts cut off and the other three relays paused. Twenty deliberate attempts took only the documented second. It is a known issue too.

**A gateway timed out once just after a relay was firewalled.** These are the four commands above. The nodes of two hosts had been paused for 12 s. Their relays were then paused too, and that of a third host was firewalled, whose
nodes stayed reachable. One pipeline got no reply from that host for 2 s, where the manual expects a wait of about 50 ms. Six deliberate repetitions had no failure. The cause is unknown.

**A late change to `group recover` lost writes.** A script showed that before the change was merged, and passes on [its second version](rebuild.md#a-successor-that-has-forgotten-a-group).

Two observations were not traced. In one earlier run with busy connections and paused gateways, the gateways refused 547 writes as delayed outside those pauses. In the control for spares, which had long
absences of hosts, the quota refused 90 writes while its usage was as low as 82%. Neither occurred at `341e6ab5`.

The checker was twice stricter than the promises, and was corrected:

- A new watch began with a version that had been replaced 1 ms before. It came from the read of another watch of that client, and the newer one followed before `synced`. Only the view at `synced` must be current.
- A watch reported two deletions with one timestamp. That history was not saved. Two concurrent Deletes above a future version do give distinct versions with one timestamp, as a directed load then showed.
  The checker now accepts such a pair only if two writes can explain it.

## Not checked

Latency, and so P6; power loss; wrong clocks; full groups and volumes; backups; `group recover` under load; users' rights; the required scale. The runs with 0.4.0 had no watches, expiry, quotas or spares.
