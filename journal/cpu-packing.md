# Packing the nodes of a host onto few CPUs

## Problem

A node runs for about 30 µs in each cycle, 340 times per second. The 200 nodes of the main job took 4.3 cores for that, and the relays another 0.7 to wake them. The
profile was flat, with most time in first accesses to memory. The kernel wakes each node on any idle CPU, which it first has to interrupt, and whose cache a gateway or
relay has overwritten since. After a pause, the same freedom let 80 nodes take every core at once.

The method and the machine are those of `narrow-queries.md`.

## Options

| Option | Cores of nodes; of relays | Cost |
|---|---|---|
| All CPUs | 4.55; 5.56 | |
| **Three random CPUs per host,** in the same run | 3.64; 5.13 | Steps are no longer, because waking 40 nodes takes as long as running them on three CPUs. |
| Two CPUs per host | 3.7 against 4.8; 5.6 against 6.1 | Write p50 13 against 12 ms, in separate, busy runs |
| One CPU per host | 3.7; 6.1 | Writes 19 / 41 ms |
| **`SCHED_BATCH` in addition,** within a run | 6% less for nodes | None found; see below |
| The relay on three CPUs too, within a run | No change | |
| Prefetching a ring's input, within a run and without packing | 3.1% less for nodes | None; kept |
| One node wakes the next | Not built | The kernel would still choose an idle CPU. |

A fixed set would starve a host whose load rises, so the supervisor follows the nodes' CPU time. It never packs a host that has under 12 nodes or
under 6 CPUs. It keeps the set of an idle host, so that a paused one resumes on the same CPUs and takes more only after 100 ms.

Random sets of three overlapped for 27% of the pairs of hosts on one machine, and a scheduler trace showed the exits of a killed host on a healthy one's CPUs. Each
supervisor now locks its CPUs with abstract sockets.

An independent tester, a model, pinned two busy loops to each of the three CPUs. The nodes' CPU time fell, so they stayed there. The supervisor now also compares the idle time
of those CPUs with that of the others, and chooses the idlest ones again.

I feared that nodes which cannot preempt would suffer on a busy machine. On a 32-core EPYC, with three runs of each variant in turn and at most 0.4 stolen cores, they did not.
These are medians of p50 / p99 in ms:

| Variant | Reads | Writes | Write p99 after a pause | The same three beside eight busy loops |
|---|---|---|---|---|
| No packing | 4.5 / 10 | 16 / 24 | 57 | 8.7 / 22; 27 / 44; 72 |
| Packing | 4.8 / 13 | 16 / 26 | 38 | 10 / 30; 30 / 54; 78 |
| Packing with `SCHED_BATCH` | 4.3 / 12 | 16 / 26 | 33 | 7.0 / 22; 24 / 42; 60 |

One run without packing began with a backlog in the gateways, and had reads of 220 / 1,040 ms.

## Restarts

A restarted host had all CPUs, and its replays delayed whichever gateway, relay or packed node shared one. It now starts on four if the machine has other load. Write p99 in ms, from
one run before and two after, in which other jobs sometimes ran:

| | After `kill` | During `roll` | Seconds until the killed nodes serve |
|---|---|---|---|
| All CPUs | 46 | 71 | 4.8 |
| Four CPUs | 30 and 28 | 53 and 82 | 5.3 and 5.1 |

After a kill, the median store is then still 12 ms instead of 7, while the median commit hardly changes. The three remaining members of each group spend 0.5 cores on transfers. A call needs all
three in each of about 29 groups, so it probably waits a further cycle whenever one of them misses a step.

At first any start counted. The tester showed that one node in a crash loop then confined the whole host, so none counts once a node has run for 10 s.

One CPU per 0.18 cores instead of 0.3 lowered that p99 from 30 and 42 ms to 26 and 28, at the same steady CPU time, so the rule is now 0.2 and the main job has four CPUs per host. The second run of
each pair had `sched_yield` between the steps of a transfer, which again gained nothing.

## Together with the narrow queries

Three alternating runs on a 32-core EPYC, which is slower for this load, of 54625b1 and 4ca95ae. Reads and writes are p50 / p99 in ms.

| Build | Stolen cores | Steady reads | Steady writes | Write p99 after the pause | Server cores |
|---|---|---|---|---|---|
| Before | 4.5, 0.6, 2.2 | 1,360 / 2,050; 5.7 / 26; 7.3 / 26 | 93 / 630; 22 / 44; 28 / 51 | 144, 100, 91 | 19.0, 18.8, 17.9 |
| After | 0.8, 0.6, 0.0 | 6.3 / 20; 5.4 / 15; 4.9 / 14 | 20 / 40; 19 / 32; 16 / 27 | 44, 42, 34 | 16.3, 16.1, 16.0 |

The first run before the change failed 6,095 operations. The nodes' cores hardly fell on that machine, where they ran a quarter more cycles instead.
