# CPU time of an idle node

An idle node must take under 0.2% of a core. With TLS and 1,000 nodes on virtual machines it took 0.28%.

## Method

Each variant is a cluster from `quoreg nodes --count 50` with TLS on loopback, which gives each node `GOMAXPROCS=1`. All
variants run at once on a shared 2-core virtual machine, so they see the same disturbance. CPU time and context switches
are the sums of `/proc/PID/task/*/schedstat` over 120 s, from 100 s after `init`.

## Where the time went

`perf record -g` on the old code, as overlapping shares: context switches 22%, the runtime's monitor thread 15%, TLS
handshakes 14%, socket writes 13%, JSON 11%. Table and directory digests were suspects, but both are stored values, and
neither reached the 2% at which the profile was cut off.

A heartbeat is expensive because it wakes a thread, so the changes remove events instead of making them cheaper. A gossip
costs about twice its handshake: its accounted system calls keep the monitor thread running, and gossip caused more than
half of that thread's 8 to 9 wakeups per second.

## Options

| Variant | Percent of a core, three runs | Context switches per second |
|---|---|---|
| Before | 0.102, 0.103, 0.102 | 15.5–16.4 |
| A. Heartbeats every 4 s between members that agree and have not changed | 0.068, 0.066, 0.066 | 12.0–12.8 |
| B. Gossip 4 s after a directory change, doubling to a minute, instead of every 10 s | 0.072, 0.073, 0.073 | 9.7–10.0 |
| C. A node's pool sweeps and closes idle connections after a minute instead of 5 s | 0.106, 0.103, 0.104 | 15.6–16.2 |
| A, B and C (kept, 8768e11) | 0.035, 0.034, 0.033 | 6.3–6.6 |

C gains nothing alone. It is kept because, under A, either member may send the first heartbeat after a write, and would
need a new connection for it. One group with a `quoreg put` every 15 s took 0.102% before, 0.071% with A and B, and 0.055%
with all three (one run).

With 200 nodes the figures are 0.121% before and 0.041% after, at 23 MB of RSS and 3.2 MB of disk (one run). The 1,000
nodes were not measured again: on two shared cores their `init` timed out.

Not built:

- **A longer interval for all heartbeats** would lengthen the rollback that R18 cannot detect. Under A a member still
  checks itself every second, and reports any change then.
- **TLS session resumption** would skip the check against the current CA bundle (`tls.md`).
- **Binary heartbeats** could save at most the 11% of JSON, and change the wire format.

## Effects elsewhere

- An unannounced directory change spreads sooner in `TestLargeClusterFormsBalancesAndConverges`: in 10 s instead of 20 with
  200 nodes, and in 18 s instead of 29 with 10,000 (one seed). While the directory keeps changing, gossip is more frequent
  than before.
- A whole group that was cut off during a change, and not restarted, learns it from gossip once a minute per member
  instead of every 10 s. R9 makes a stale directory safe.
- A stopped member leaves `quoreg_group_tolerated_failures` after 6 s instead of 3. `status` and `check-stop` ask the nodes.
- In an idle group, the heartbeat that invites a wiped member comes after up to 5 s instead of 2.

The first limit in `TestIdleNodesSendFewRequests` assumed one heartbeat per pair in 4 s, and one seed sent 3% more. When
the timers of two members coincide, as they do in the simulator, both send and then wait 5 s. The limit is that worst case.
