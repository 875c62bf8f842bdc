# F136: operations fail on saturated hosts

**Found.** From the manual and earlier journal entries. See [restarts](restarts.md).

**Repeated** after the fix of F95, on one 32-core virtual machine:

| Case | 0.3.0 | After the fix |
|---|---|---|
| 60 of 150 nodes restart on one core, two runs; failed of 640,000 operations | 188,000 and 206,000 | 232,000 and 302,000 |
| The same on two cores, three runs, six clusters at once | 0, 0 and 150 | 901, 16,000 and 18,000 |
| The same, ten clusters at once | 7,000 and 49,000 | 25,000 to 94,000 in seven runs |
| 200 nodes and 100 gateways, with a pause and a kill; failed of 12 million | 1.0 million | 1.6 million |

Every run completed operations in each phase, and gave no wrong answer. In the third case the failures ended by themselves
within 10 s, once the restarted nodes had finished.

**Cause.** The load exceeds the CPU. The first error was nearly always a write that a gateway refused because it had not run for
200 ms (R24). Most of the others are operations that the generator dropped after 2 s in its backlog. More fail than with
0.3.0: in 20 further runs each on two cores, 0.3.0 failed operations in 7, at most 1,938, and 1560ed3 in 13, at most 38,438.
The second sync of F93 is not the cause, because these runs use tmpfs, and the steady CPU time per operation is equal. A bisection
with 14 builds and 8 runs each found no commit: the counts vary too much, and builds that change only the gateway also reached
28,000. In the longest outage, throughput fell to a fifth for 5 s and recovered by itself.

**Fix.** None. Accepting those writes would bring F77 back, and using less CPU is speed work.

**Test.** `knownissues.TestF136GatewayOnASaturatedHostAppliesWrites` is the expected failure. It pauses a gateway for 300 ms at a time. The
whole case is the command in [restarts](restarts.md#60-of-150-nodes-restart-on-one-core).
