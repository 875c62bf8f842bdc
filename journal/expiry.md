# Expiry

## Problem

Drivers go offline without saying so, and Redis applications write them with `SET ... EX`. A reader that compares a deadline with its own
clock breaks linearizability: a fast clock finds the name absent, and a slow one then returns the value. So an expiry is a write of a tombstone
that directly follows one version, and clocks decide only when it happens. R33 has the rules. The code, the tests and the measurements
below are the work of a model.

## Two rules of the first design were wrong

**The start of a TTL.** The design took the later of R2's clock and the median clock. R2's clock is capped at 1 s above the median, so two slow
members in a quorum of three moved both back, and the value expired early by their error (mutation `expiry-ttl-from-median-clock`).

| Option | Result |
|---|---|
| The coordinator's clock, uncapped | One wrong gateway shortens or prolongs every TTL. |
| The highest clock of three replies | Never early, but one member that is years ahead makes values permanent. |
| The third lowest clock, and all five members if the replies differ by over 1 s | Chosen. It is never early, and costs a round trip only while a clock is wrong. |

**Reclamation.** The tombstone of an expiry has an old mark, and arrives at any time. One that arrives between the first scan and the floor stops the cycle.
With one TTL for all names that does not happen, because marks then rise with the time of expiry; our first test of starvation missed it for that reason.
The design let the second scan mark such a tombstone. The existing schedule `cycle-marks-new-tombstone` is a counterexample to exactly that: a concurrent cycle
sweeps the tombstone, and its marked copy at one member removes a later Create.

| Option | Why not |
|---|---|
| The deadline as the mark | A delayed copy outlives the sweep of a later Delete, and removes a Create (`expiry-mark-from-deadline`). |
| The floor plus 1 as the mark | The same, with the next cycle. This and the next two rows are arguments, not runs. |
| Mark it only if no other cycle can be running | Two cycles can have the same F, and a crashed one would forbid it for good. |
| Pause background expiry during a cycle | Reads expire values too. |
| A provisional tombstone, which only the first scan makes final | Chosen. It is a value in both proofs of R29, and final tombstones appear only where a cycle remembers them. It costs one more write per expired name. |

The parity of the writer ID tells the two tombstones apart, and a Create skips to the next odd one. No record needs a flag for that, and R24 still
recognizes a Create by its parity.

A Delete first reported an overdue value as absent from its first query. That has the flaw for which reads query twice, so it now does as they do.

## Finding overdue values

A heap or timer wheel costs memory per value, and a removal and an insertion per refresh, which is every write of the main job. We did not build one. Each of the 4,096
partitions instead has a lower bound on its deadlines: 32 KiB per node, allocated with the first deadline. A refresh cannot lower the bound, and does not load it.
Under steady churn every partition is due all the time, so scans are limited to 5% of a core. A table of many millions of records then expires its values later than within a second.

Each member is first for a fifth of the partitions. A test counts exactly one tombstone per name and member.

## Release 0.4.0

| Question | Choice | Rejected |
|---|---|---|
| How does a cluster know that all nodes are upgraded? | The first expiring write asks them, and stores a register that 0.4.0 parses and ignores. | A new kind of register, which would stop every older client. A check per process, which costs each command a call to every node. Waiting for nodes that are down, which would break P3. |
| What does an older client get? | A mismatch for that name alone, and a refusal if the request has no other. | Refusing every such request, which fails the other names of its batch. |
| What stops an older node? | Version 3 of the commit marker, which is written before each acknowledgement anyway. | The manifest, which another task writes. |

0.4.0 prints only "refused" for such a query, so the node logs the reason. The simulator found that a recovering older node, once refused, asked again through
a newer peer, whose forwarded request claimed to know deadlines. It also found that a `client` certificate could not publish the register.

## Measurements

All ran on one machine with 32 cores and one disk.

**Without a TTL.** Records, answers and frames have the same bytes, and an `Operation` still has 192, because its rare fields moved behind one pointer.

| Benchmark, lowest of 5 to 12 alternating runs | Before | After |
|---|---|---|
| `abd.BenchmarkRounds`, ns per operation | 82.7 | 92.1 with arithmetic on the flags of an answer; 84.4 with branches |
| `table.BenchmarkMerge`, `BenchmarkVisitBatch`, `mirror.BenchmarkAnswerHostFrame` | 1 | 0.98 to 1.03 |

**The main job,** one run each of `quoreg bench acceptance --writers 2000 --faults pause --duration 6s --fault-duration 5s`:

| | Cores of nodes, relays, gateways | µs per operation | Read p50/p99 | Write p50/p99 | Highest p99 |
|---|---|---|---|---|---|
| No TTL | 3.3, 5.0, 5.5 | 6.9 | 1.8/4.0 ms | 8.9/13 ms | 14 ms |
| `--ttl 30s` | 3.3, 5.6, 5.6 | 7.3 | 2.1/4.5 ms | 9.6/13 ms | 17 ms, after the pause, which is 1.3 times the steady p99 |

That is 5 to 6% more, against a target of under 5%. Nearly all of it is in the relays, and we have not explained it. With deadlines, a mirror's answer took 169 against 174 ns with
values, and 190 against 181 ns without. At a tenth of the load, 99.9% of the reads took one round trip either way, and relays forwarded no more frames. Relays woke 23% more often
in the run with TTLs, so the share of queries that go to only three hosts may have differed. One pair cannot tell that from noise.

The likely cause was a relay that stayed on four processors (`narrow-queries.md`). After that fix, a pair with the TTLs first had 7.2 against 7.1 µs per operation, and a highest p99 of 16 ms with them.

**One million names with one deadline** (`reclamation.BenchmarkMassExpiry`: one group, TLS, 50,000 other operations per second) left the count of names within 2.7 s. Over the 10 s from
the deadline, other reads had a p99 of 2.5 ms, and writes 6.4 ms with a p99.9 of 24 ms. On four cores, beside other programs that wrote to the same disk, it took
4.4 to 8.3 s, and writes had a p99 of 106 to 230 ms. The slow seconds moved from run to run, so those runs do not show what the pause between batches gains.

**Churn** (`reclamation.BenchmarkChurn -ttl 2s`, 64 MiB per node, four busy cores, 57 s): at 20,000 new names per second, the table stayed at 39 to 44 MiB from the 20th
second on, the process at 135 to 143 MiB and the disk at 102 to 114 MiB. A cycle took 6 to 7 s. At 25,000, the table reached its limit, and 501 of 7,000 batches were refused and repeated.

**Simulator:** 9,600 new seeds passed, of which three in seven have deadlines.
