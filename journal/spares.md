# Spares

## Problem

A host died beside an empty machine, and nothing happened. Its groups stayed at four members until an operator ran `replace`. The store has no leader and
should get no controller, so the empty machine has to decide. [R35](../docs/internals/spares.md) has the resulting rules.

## Where the decision runs

| Option | Result |
|---|---|
| The members invite a spare. | Not built. Forty groups would have to agree on one host, which is consensus. |
| Each node of a spare decides alone. | Not built. Two spare hosts would divide a dead host between them, and its groups would no longer share frames. |
| One task per `node` or `nodes` command runs the steps of `replace`. | Chosen. It is an ordinary client in package `admin`, and shares the pairing, the checks, the candidates and the join. |

Safety therefore needed no new argument: every outcome is one that an operator could have caused with `replace`, and R15 to R20 cover those. Claims are
leases in the members' memory. If one is lost, two spares join as the same member, R20 retires one, and that one erases its copy and is a spare again.

A node that copies reports that it is uninitialized, although it has a directory and records. A state of its own would have needed a case in every command
and handler. This way, all existing guards refuse its requests, and `replace` or `group add` can still take it.

## Rules that the first design lacked or had wrong

| First design | Counterexample | Rule now |
|---|---|---|
| Use the silence that R17 already measures. | Any probe ends it, and a replaced node keeps probing its peers. Once it had returned, its successor could never be replaced. | A separate time per incarnation, which only an answer or a serving peer's heartbeat ends |
| Do nothing while over a quarter of the members are silent. | On three hosts, one host is a third. | Exactly one whole host is no wide outage. |
| Act as soon as a wide outage ends. | The hosts of a zone return one by one, and the last has then been silent for long enough. | Wait as long as the outage lasted, up to `--replace-after`. The full time would let each restart of another host postpone a replacement. |
| A spare that reaches the members can join. | With the default `--listen` or a firewall, it becomes a member that nobody reaches. | Three members must reach it first. |
| An authorization stays valid, as that of `replace` does. | A spare that was off for days joins with an old copy, during a suspension. | It starts over unless it has an incarnation. |
| Clients learn new addresses from their operations. | An idle one outlasts all five members and its seeds. | One exchange every 4 s on one connection |
| At most one replacement per group and interval. | A host with two members of a group, whose spare restarts between the two joins | Those count as one. |

Each has a test and a mutation `spare-*`.

The time of the last automatic replacement has to outlast the spare that made it, because the feared case is a member that crashes on its records. A register
per group would not be atomic with the replacement, and a time in each member's memory is lost in a restart. The incarnation already holds the time, and its unused
sequence now says that a spare took it. A manual `replace` of that member clears the limit.

With nodes of release 0.4.0, a replacement would be as safe as `replace`. They do not report silences, though, and a rolling upgrade is maintenance, so spares wait.
On real processes, a spare gave that reason, 0.4.0 nodes carried the suspension through their upgrade, and a former spare rolled back to 0.4.0 and served.

## Speed

`quoreg bench acceptance --writers 2000 --faults lose` kills one of five hosts of 40 nodes under 2 million operations per second, on one machine with 32 cores.
The limit is about 1.3 s after `--replace-after`: 1 s until the first failed heartbeat, and 290 MB of records.

| Design | All serve, after `--replace-after` | Write p99 of the worst second of the joins | p99 of the 15 s after the kill |
|---|---|---|---|
| All copies at once, then all joins at once (2 runs) | 3.0, 3.2 s | 415, 370 ms | 305, 295 ms |
| Copies 30 ms and joins 75 ms apart (5 runs) | about 5.3 (twice, from the log), 6.0, 6.2, 6.3 s | 21, 23, 20.5 ms (3 runs) | 15, 16, 17 ms (3 runs) |
| Joins 125 ms apart (1 run) | 8.3 s | 19 ms | 16 ms |

No operation failed in any run. The first guess for the 300 ms was the coordinators' rebuilding of routes, and a profile refuted it. Within 0.4 s, the nodes used
5.5 s of CPU time more than usual and starved the relays: about 1.8 s for the transfers of R16, 1.1 s for TLS handshakes, 1.3 s for commits and directory
exchanges, and 0.65 s for the new mirrors. No part dominates, so the joins are spread instead. That gives up the limit for the sake of latency. The announcements and
directory exchanges of a survey were spread in the same change, and were not measured by themselves.

Spreading has a cost: the last node's copy is 4 s old when it joins, and this load has rewritten every record by then. It receives 13.5 MB instead of 9.5.
Joining each node right after its own copy would save that, but a host that returns during a long copy would then be half replaced.

A host that has lost power refuses no connection, so each survey waited 1 s for it, and the simulator missed the 10 s. A member that its peers report as silent now
gets 200 ms. The last node then serves 5.6 s after the replacement is due, of which 1 s is the check of R20. Idle members notice a failure up to 4 s late.

Every run also has one or two stalls of about 30 ms near or after the end of the phase, which can fail the criterion of 1.25 times the steady p99. In the one profile, they coincide
with the benchmark's scrape of all nodes and with a garbage collection in the load generator, and no server does anything unusual. `gctrace` confirmed that collection in two further runs.

In the first two runs with spacing, the benchmark stopped waiting at once and passed, because an unused spare had just become ready. It now reads the nodes' states.

## Simulation

The first random runs had one replacement in eight seeds, and a fault of the spare in one of thirty, because a run is shorter than a heartbeat and `--replace-after`.
The fault now holds the workload until a spare copies or joins. 1,700 seeds with spares then had 544 replacements, 1,021 discarded copies and 655 stops of a spare during a replacement.
One failed, in the simulator's own check: `replace` had correctly lost to a spare, and the check compared the cluster ID from before a rebuild.

Reading the code found two more faults: a panic if two nodes of one spare copied for the same member, and a recovery that could begin on a disk whose erasure was pending. Neither has a test.

## What still needs an operator

- Two dead hosts of five are a wide outage. So is a spare that dies for good while its nodes join, if it is in the zone of the dead host.
- A new process needs one seed that is a member. That includes a spare that restarts before it has replaced anything.
- A host that returns during the 3 s of the joins keeps the members that have not been superseded.

## Independent test

A model that had not written the code ran about 50 scenarios on real processes, on loopback and tmpfs, with groups of up to 400,000 records. In most, six writers checked every
read against their acknowledged writes, and all names at the end. Restoring old copies of all disks made that check fail, as it should. The scenarios killed, paused, restarted and
rolled back the spare at each step, returned the dead host, and ran `replace`, `group add` and `group recover` beside it. None lost a write or erased a disk that had served.
The only partitions blocked the inbound packets of one host, and power loss was not tested. Four results follow from the design:

- A host that accepts no packets on its ports, but still calls its peers, is not replaced. Its groups stayed at four members for the 22 s of the block, with the reason `not_due`.
- A host that returns between two joins keeps some members, and the spare takes the others. The spare then has too few nodes for the next host.
- A spare discards its copy when the group loses its quorum, so `group recover` cannot use those records.
- `group add` and a spare that compete for the same nodes can each get some. The command then removes its incomplete group, and names the directories to delete.
