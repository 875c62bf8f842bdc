# Review of changed tests, and of the determinism of new ones

A model that wrote none of these changes reviewed every test, mutation and documented promise that was changed or deleted since 3c4ecee. A replacement
must be as strict as its original, and a removed known issue must be gone.

## Strictness

| Change | Verdict |
|---|---|
| F199, first burst | **Loosened, and repaired.** See below. |
| F214 | Stricter: 10 s instead of 30. With routes of 0.7, 0.8 and 0.9 s, refusals now end within 8 s; before, they lasted 40 s, and over 70 s on the longer two. The test gained the route of 0.7 s. |
| F95, F201, F135 | The former expected failures kept their loads and limits, and pass. What remains of F95 and F135 is in the known issues. |
| F136 | Still an expected failure and a known issue. |
| F18, F49 | They follow the new allowance of a full group. F18 tests the first byte above it. |
| F88 | Equal: it fills both budgets that a command can use. |
| No pause detection in the gateway's unit tests | Accepted. A new test has the exact threshold, and `test/gateway` pauses real processes. |
| Spacing of a recovery's chunks | It follows the new rule, which the protocol states, with more cases. |
| The simulator's `requireReplacement` | Accepted. It omits only the cluster ID, which a rebuild changes, and still needs the same refusal. |
| Partitions, quotas and spares in the simulator | They change the schedules of seeds, and add faults and checks. No check was removed. |
| Three ported mutations | They break the same rules, and are caught. |
| Promises | None is weaker without a statement. The changelog names the slower moves, the wait at a silent relay, and what 0.4.0 misses after a rollback. |
| `TestF79DisksThatMissedCycleKeepTheirValues` (489a3b2) | Right: its mutation is caught. The change had dropped the case in which only gossip brings a sweep, so that is a second test now. |
| `TestBackgroundRecordJoinsTheNextCycle` (9b2d620) | Right: only the wait before the measurement is longer. It fails if a background record advances the progress, and if it is not stored. |

### F199

The expected failure became an ordinary test, but its helper changed too: it kept the load running for 4.5 s after the disks had recovered, which lets the window grow.
With the original helper the test still failed, with 634 of 1,000 calls refused, and 11 of 100 seeds had refusals. The test that bounded the refused bursts was deleted.

The original helper was wrong as well. It sent the burst after the first successful write, while syncs that had begun on the slow disks were still running. In the failing seed,
the burst's stores took 0.3 and 1.7 s. When the burst follows the end of the last slow sync at once, none of 100 seeds has a refusal, whether or not calls precede it.
The test now does that on eight seeds, with and without load. The original scenario is back, with a bound of one burst instead of two.

## Determinism

| Finding | Fix |
|---|---|
| The test of a quota's rollback never ran in CI, because its name did not match `.ci/compatibility`. | Renamed |
| It repeated a put of one name until that was refused. If the first attempt precedes the members' count, no later one is refused. | A new name per attempt |
| The CLI test of quotas grew a value that two members could lack, and that of `usage` read lagging members without repetition. | They wait for the members. |
| The failover tests ignored the replies to their `SET`s, which a gateway refuses after a stall of 200 ms. | They repeat them. |
| The rollback test of gaps had 2 s for each of hundreds of writes to a shared disk. | The usual minute |

The races were found by reading; none showed in a run. The runs were on four cores, beside busy loops or other tests:

- Two runs of the simulator's package had equal digests in all 4,016 schedules and sampled seeds, so its tests and mutations do not depend on chance.
- The new tests with real processes passed 1 to 13 times each. Those of the CLI and the dispatchers also passed while all their processes were stopped for 0.4 to 1.5 s every few seconds.
  Five of them passed with nodes that had the race detector.

So few runs exclude only frequent failures.

## Controls

| Injected fault | Failure |
|---|---|
| `status --check` needs only a quorum | `TestStatusCheckNeedsFiveServingMembersInEveryGroup` |
| The check of the third zone ignores its answers | `TestMemberOfAThirdZoneMustServeBeforeAFault`. It calls the check itself, so nothing fails if the schedule omits it. |
| `status` omits why a spare waits | `TestStatusAndMetricsExplainWhyAHostIsNotReplaced` |
| Transfers store no records | `TestSoakOfLostHosts`, with 450 of 594 records |
