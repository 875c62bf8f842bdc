# Queries to three hosts

## Problem

The main job took 18 server cores, and a prototype 10 to 11. In a profile, the relays spent 2.0 cores on lookups and 1.4 on TLS and sockets, and the gateways
1.3 on the same connections. Each query went to five hosts, of which three returned the values, although three equal answers decide almost every read.

An earlier attempt queried each group's three preferred members, and had a p99 of 215 ms when two hosts paused (`commit-cycle.md`).

Figures are p50 / p99 in ms, from single runs of the main job on the 32-core Xeon. Its speed drifts by a fifth within minutes, for which the generator's
cores, 2.7 to 3.3 for the same work, are a gauge. Where a row says "within a run", different processes of one run had different settings, which cancels that drift.

## Options

| Option | Steady | First second of a pause of two hosts |
|---|---|---|
| Five hosts, three with values | Relays 6.6 to 7.0 cores | Reads 2.1 / 7.7, writes 9.3 / 16 |
| Three hosts in turn, chosen by the members' health | Relays 5.1 to 5.2 | Reads 2.1 / 13, writes 8.7 / 21 |
| **Three hosts in turn, none with an overdue query or store** | The same | Reads 2.0 / 4.0, writes 10 / 15 |
| The same three hosts for all gateways, fixed or for 50 ms at a time | Relays 5.0 and 5.1 against 5.3; reads 2.0 and 2.3 against 2.2 | |

Health alone fails because it deliberately blames no member for a late relay, so queries kept going to a paused host until it had been silent for 100 ms. The
backlog of a host says at once that it is late. The backlog of stores matters too: the mirror of a paused node answers in time, with stale versions.

I first planned to return to five hosts for 200 ms after any hedge. A healthy gateway hedges up to a few times per second, which would have undone much of the gain.

Taking turns, rather than a fixed quorum, keeps all five mirrors in demand and all five round trips measured. The hosts must have similar round trips, or else
a query goes to all five, and the nearest three decide it. That rule trapped a restarted host: without mirrors it answered slowly, got no queries, and so never
filled them. Every 16th batch therefore goes to all while a host is slower.

## Other changes in the gateway

| Change | Measurement | Result |
|---|---|---|
| **No shared iterations while the dispatcher owns the reactor** | Gateways' cores | 6.0 to 5.3. After the preload, the count of workers stayed at two, because halving it needed a utilization that one thread never had. |
| **A trial of one thread after a burst** | One slow run before the change | Two of eight gateways had stayed at 1.7 cores for a load that the others served with 0.74. |
| **Stores with every second flush** | Within a run | No change of the gateway's CPU time: its flushes became cheaper, and so more frequent. The gain in latency was not measured by itself. |
| **1 µs per section instead of 0.7, and 75 µs per node and cycle instead of 60** | Separate runs | About 0.5 and 0.6 cores, for 0.2 ms of a read and 0.7 ms of a write; this is within the drift. |
| **Halving the processors at 65% instead of 55%** | Relays within runs | Before, one or two of five took 1.15 to 1.25 cores and the others 1.0 to 1.05, probably on four processors. Afterward all took 1.0 to 1.07. |
| At least 0.3 ms between the dispatcher's iterations | Within a run | 0.8% more. Rejected. |
| Waiting in a raw `ppoll` instead of the runtime's poller | Within a run | 0.8% less. Rejected. |
| One reactor for all connections of a relay | Within a run | 4.6% less for a relay. Rejected, because one thread would limit a host. |
| Profile-guided optimization | Within a run | Under 1% for each role. Rejected. |
| Huge pages for the executable | Within a run | Nothing |
| Huge pages for the Go heap | Within three runs | 4.5 to 7% less for nodes, 2 to 3% for gateways. Not kept: the runtime has no setting for it, and each node would grow by several MiB. |

The code of the rejected rows, apart from the first, is in commit a2f938d.

The simulator's first narrow queries also exposed an older stall: a bypass that followed a hedge to paused members waited 100 ms for the next retry.
