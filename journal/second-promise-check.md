# Second promise check

A model that wrote none of the checked code tested the promises of the requirements and of `docs/guarantees.md`, and
reviewed the tests that have changed since 0.1.0. No recorded history had a wrong answer. Reading the code found four
faults under default settings. Each was reproduced by a test and then fixed by the same model, so those fixes have had no
independent review.

## The recorded check

```sh
go test ./test/faults -run TestPromises -v -promise-check
```

Five `quoreg nodes` processes run five groups with relays and TLS. Three Go clients call every method, some with racing
deadlines. Three gateways get pipelines and scans. `quoreg reclaim --min-age 10s` runs throughout, and deleted names get
their old PutAt again, a Get and a Create 20 s later.

| Faults | Steps |
|---|---|
| Of a minority | Two hosts paused for 10 s; two killed, with wiped, copied or corrupt disks; two members paused behind running relays; all relays paused, then killed; `group add` and `group remove` with two hosts killed |
| Of a majority | Three hosts paused; all killed and three restarted; only two stale hosts and a wiped one |
| Of gateways | Each paused for 1 s, then killed |

| Promise | Check | At `ec4e86b` | At `eb30b4b` |
|---|---|---|---|
| P2, P4 | Each name's history is linearizable. | 265,394 operations | 245,827 |
| P1 | It ends with a read of every name from three hosts, after all five were killed. | Passed | Passed |
| P3 | With a quorum, only calls with a short deadline fail, and the writes that a starved gateway may refuse (R24). | 68 refusals | 49 |
| P3 | Operations that succeeded with three hosts paused | 0 of 4,608 | 0 of 4,640 |
| P5 | The same with two stale hosts and a wiped one | 0 of 4,544 | 0 of 4,544 |
| Write order | The history bounds the clock of each Put and Delete, and so orders them against PutAts and abandoned writes. | Passed | Passed |
| Errors | A write that was not applied is never read. | Passed | Passed |
| Scans | No name is repeated, and each result is a read in the history. Go scans and `SCAN` iterations: | 120 and 102 | 42 and 72 |
| Reclamation | Tombstones that the command reported | 1,644 | 1,787 |

The first commit stores at three members under load, and the second at all five. The members' frame counts were about equal
in the first run too, so it does not show how many stores took that path.

**Can it fail?** The test requires the checker to reject an added stale read. Two mutants ran through the minority faults
only. One whose cycles skip their second scan failed with a lost value.
One without the write-back of R4 passed: that needs a directed schedule, which
the tests of F1 have.

**Not checked:** the latencies of P6, P7 and the main job, because the two cores were saturated; P7's rate of reads on one
name; partitions; power loss; wrong clocks; the locations that Lookup returns.

**Four earlier attempts** did not reach a verdict on their history, at load averages of 13 to 36:

| Attempt | End | Change to the test |
|---|---|---|
| 1 | A gateway with the default timeout refused a write. | Two gateways wait for a minute, as the Go clients do. A third has 200 ms. |
| 2 | A gateway refused a write, and logged that it had not run for 200 ms. | Both messages of R24 are counted as refusals. The second one also reports a write that is past its deadline. |
| 3, 4 | The time limit of the run, with phases of 30 s and more | Phases no longer wait for scans. |

The probable cause of the slow scans is that each run of shards with equal thresholds costs one round trip.
`maxAddedRunCount` bounds the runs that one cycle adds, and not their sum over cycles with few tombstones. This was not measured.

## Restore

| Fault under default settings | Fix | Test |
|---|---|---|
| The commands checked for a sweep in their cached directory when they read a record. A sweep between that and the store brought a deleted name back without `--allow-reclaimed`. | The operation checks the sweep of its own query. | `TestSweepDuringLoadStopsTheRecordsAlreadyRead` |
| Between a shard's first fence and its first sweep no flag is needed, yet a Restore replaced an abandoned Put that a Get had returned. The manual says that it replaces no value. | The counter is the sweep, and not the fence. | The schedule and mutation `restore-at-fence` |

A Restore must outrank a delayed Create whose tombstone it cannot see. That tombstone is void, so its counter is below the
sweep, and the fence is higher than necessary. While the sweep is 0, a Restore is now below every Put. 30,000 random
schedules passed with a model that allows no exception without the flag.

With `--allow-reclaimed` the case remains, if a write-back marked the Put before the sweep. The Restore would need a tag
between a void tombstone and a Put that it has not seen. The history is still linearizable with the Restore as a write.

## The repair of an abandoned group

`group add` checked once that no placement named the group, and then acted. It can be delayed in between (F23), and the
group can regain a quorum through `group recover`.

| Fault | Fix | Test |
|---|---|---|
| A move in between left a removed group that owned three shards. `group remove` moves nothing from a removed group, so its nodes would be shut down with their records. | `draining` goes to a quorum of each group that has shards. A move syncs with its sources before it copies, so one of the two commands sees the other. | `TestF43DelayedRepairRemovesNoOwner`, `TestF43MoveStopsIfOnlyItsSourceKnowsOfTheDraining` |
| A delayed forced join restarted a group that had since received shards and lost its disks, without `--accept-data-loss`. | A forced join names the start ID of each node. | `TestF43DelayedRepairForcesNoGroupThatHasLostData` |

A delayed command can still leave a healthy group draining, which loses nothing. The new sync made `move-reads-only-owner`
survive, because it shows the move a changed owner before the read does. That patch now removes both.

## Changed tests, up to `7cb66b0`

Changes that are not listed are renames, formatting, additions, or expectations that follow a documented change.

| Change | Verdict |
|---|---|
| The simulator checks a Delete without space as a read. | Required by R5, but too wide. It now also requires the zero tag. It still applies to any run that has changed a limit, whether or not the group was full. |
| `TestOnlyGrowthIsRefusedAtLimit` became `TestStoreNearItsLimitStaysWithinIt`. | Weaker by design: F36 makes a store accept growth above its configured limit. The refusal is tested at the physical capacity, and for groups by F18. The disk limit is now checked only 15 records past the warning. |
| `state-visible-before-sync` expects another text. | As strict. The test is unchanged, and the text is its direct assertion of R1. |
| R18 compares file identities by majority. | Weaker in one case, which F42 requires: a copy that keeps every inode number, on a file system that reports neither other attribute. The evidence of peers still applies. |
| `read-joins-sent-query` runs a new test. | As strict. The old test remains. |
| `TestWriteOfDisconnectedClientIsNotApplied` was replaced. | Follows R24 and F35. |
| A Delete that found nothing has a store step in the checker. | Follows R5. |
| The simulator tolerates `EMFILE` at start and close. | Only its new fault returns that error. |
| The health tests advance their clock. | As strict: the expected ranks are unchanged. |

## Caveats that remain under default settings

| Caveat | Why it stays |
|---|---|
| A Delete of an absent name in a full group outranks nothing. | A tombstone would be unbounded growth, and an error would contradict F18. `guarantees.md` now states the effect. |
| A plain `SET` that is resent, or delayed outside the gateway | The gateway cannot tell it from a new write. |
| The undecidable case of a disk that loses data without evidence | P3 requires service in the state that looks the same. |
| A Restore replaces the empty value of a Create. | A Create must never erase a value, so it is ordered first. |
