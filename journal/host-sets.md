# Batches per host set

## Problem

A coordinator kept a batch per group. In the main job a flush holds about 250 operations for 40 groups, so it built 70 batches and 355 frames,
most with fewer than seven entries, and took 355 replies. Eight gateways used 8.3 cores, against 4.7 in a prototype with one batch per five hosts.
All of that state was in one type, `groupQueue`, with 74 methods in 17 files.

The machine is a virtual one with 32 cores of a Xeon. Other jobs often ran beside the measurements, so each table says how it was taken.

## Options

| Option | Result |
|---|---|
| Keep the batches per group, and only merge their frames | Not built. The timers, backlogs and reply buffers would have stayed per group and member. |
| Treat a set as one group whose members are hosts, and evict a group whose member behaves differently | Not built. A host that restarts or recovers evicts every group, exactly when the machine is busiest. |
| Form sets from the relays that members report | Not built. A set would change with every new relay port, and a late reply would need the layout of its own batch to find its member. |
| **Fixed sets from the hosts of the addresses, with a section per group** | Chosen. |

A group keeps its section index, and a member its host index, for the life of a loop. The ID of a reply therefore names one member of one group
without any state that could change, which is the whole safety argument. The set is only a guess at which members share a relay: when it is wrong, as
after a replacement, a host index gets one frame per relay. That needed gaps in the section indexes of a host frame, which also let the frame for
one host omit a paused node.

The first version formed sets by the members' `--host` labels. The simulator gives each node its own, so it formed no set, and all its tests passed
without a single host frame. Addresses decide the relay, so they now decide the set, and the random schedules count their combined replies.

The round is per section, not per batch, because R15 and the space limits differ per group. The rounds share one copy of each combined reply. The
fourth and fifth replies are neither copied again nor parsed unless a section is still undecided.

## Gain

`go test -bench HostSet ./internal/client/coordinator` measures the coordinator's own time without sockets or TLS, for flushes of 240 operations.
Medians of five alternating runs:

| Coordinator | Frames per flush | ns per operation | With a cold second-level cache |
|---|---|---|---|
| Per group (0.4.0) | 355 | 760 | 898 |
| Per host set | 10 | 424 | 462 |

Direct indexes for the sections, and filling structs in place, then gave up to 5%, which is within the noise. The profile is flat. About a quarter is still per section and host:
the row, the member's health and its route. Bit masks per host could remove part of that, at most 0.2 of the main job's 12 cores, but would need a second
representation of every member's state. Copying the replies takes about 5%.

The main job (`quoreg bench acceptance --writers 2000 --faults pause --duration 6s --fault-duration 5s`) ran with two builds that differ only in the coordinator.
Both have the commit cycle and the host log. The runs alternated, 11 to 23 minutes apart, and only the third had the machine to itself, so the latencies
are not comparable and the cores only roughly. No operation failed. Times are steady p50 / p99 in ms.

| Run | Coordinator | Reads | Writes | Gateways' cores | Relays' cores | Read p99 in the second after the pause |
|---|---|---|---|---|---|---|
| 1 | Per host set | 2.9 / 11 | 20 / 36 | 5.3 | 4.8 | 63 |
| 2 | Per group | 8.9 / 38 | 46 / 89 | 7.0 | 4.6 | 210 |
| 3 | Per host set | 2.1 / 5.3 | 11 / 17 | 6.4 | 7.8 | 112 |
| 4 | Per group | 4.2 / 14 | 24 / 99 | 8.4 | 6.6 | 174 |

The gateways save about 2 cores. The relays show no saving: a busy machine lengthens every interval, which lowers their cost.

The path without relays is unchanged. Against one group of 0.4.0 on two cores, in four alternating runs:

| Client | One Get | One Put | 16 callers | 1,000 callers |
|---|---|---|---|---|
| 0.4.0 | 120-136 µs | 1.4-1.7 ms | 18,000-20,000/s | 409,000-507,000/s |
| Host sets | 120-132 µs | 1.4-1.6 ms | 17,000-22,000/s | 458,000-555,000/s |

## Cheap flushes were expensive

The flush interval is twice the duration of a flush. Host frames made that so short that a gateway flushed 2,500 times per second, and each flush costs five relays
a wakeup, a read and a write. The first complete run took 8.5 cores for the relays and 9.0 for the gateways. A flush now also counts 0.7 µs per section, which
gives 750 to 1,300 flushes per second. A fixed minimum interval would have delayed light loads, and this term vanishes with them.

A second event loop sustained itself: each loop flushes as often as one did, so neither became idle enough to end. The sections now count once per active loop.

## The second after a pause

Its read p99 stayed at 150 to 250 ms. A trace of one gateway's counters per 100 ms showed that the machine stalls when 80 nodes resume, with loops that did not run for
20 to 110 ms, and that the coordinator made it worse in five ways. These changes were measured only together.

| What the trace showed | Change |
|---|---|
| The stall counted as saturation, so a second loop started, knew no relay, and dialed all 200 nodes. | Loops double after three saturated windows, and start with the known routes. |
| With two stale hosts, a read needs all three others. When one was late, up to 2,800 reads per 100 ms repeated their query, and up to 2,600 wrote back. | A section waits for a late member as long as a store takes. |
| The write-backs remained, up to 3,900, because a healthy host was 50 ms late. | It waits for 100 ms while its quorum includes a member that has missed stores. |
| A relay that was 7 ms late was bypassed for all 40 nodes. Those connections then raised the gain of the flush interval, which reached 16 ms. | `bypassBudget`. Bypasses do not count as connections. |
| A resumed host answered over 100 ms of old queries at once. | A member that is 20 ms behind gets no further queries. |

In a later trace, two gateways had at most 7 write-backs per 100 ms, no repeated query and one loop. The relays by then also dropped the requests that had waited for a paused
host. The read p99 of that second was 40 ms and the write p99 68, so **the goal of 20 ms is not met there**. The loops still did not run for 11 to 26 ms, and healthy relays
answered after 15 to 26 ms. The seconds in which 80 killed nodes restart have the same cause: a read p99 of 59 to 225 ms in one earlier run, with the nodes on 9 cores.

## Bypassing a late relay

A late relay and a paused one look alike, and calls must end within 20 ms when all relays are paused. What differs is whether the nodes answer. So one member is asked first.

| Attempt | Why it failed |
|---|---|
| Limit only new connections | A gateway has all of them from its start, and the direct frames alone woke every node. |
| End the budget at the first direct reply | At the end of a host's stall, a node can answer before its relay. A directed test then dialed all nodes. The relay now gets that round trip again. |
| One budget for all groups | A testing model paused three relays and all nodes but those of one group. The groups without a quorum took every permit, and that group's read took 750 ms instead of 4. A group with an outage is now exempt. |

## Costs

- The package grew from 4,365 to about 5,400 lines. No type has more than 26 methods.
- A paused relay is bypassed about 2 ms later than before, for all but its first member.
- A read whose first replies differ waits up to one store duration for a member that has just stopped, and 100 ms if others have just returned from an outage.
- Event loops take 300 ms instead of 100 to double.
- On one address with several supervisors and more than 64 groups, sets may mix the supervisors' hosts, so a relay gets more and smaller frames.
