# Regression check of release 0.5.0

A model ran the 92 reproduction scripts of earlier bug reports, and both soak tests, on commit 6db7ce68. Each script starts real processes in its own network namespace, and is not part of this repository.
The machine was shared with other tests.

## Reproduction scripts

**90 of 92 passed, and none showed a regression.** Each ran once on that commit. Earlier passes on d99606ef and 45efdb5d had the same result, once the machine had the Python package `rtree`
and a recent OpenSSL for two of the scripts.

| Script that does not pass | On 0.4.0 | Class | Successor |
|---|---|---|---|
| `import_drops_unreported_expiries` | Passes | A replaced procedure. It expects `import` to refuse a key with an expiry above 292 years, and `import` now copies that expiry. | The same keys and command. The key must have exactly its deadline, and the hash with an expiring field must be refused. It passes, and fails with `--convert expiring`. `clients.TestImportAndExportKeepDeadlines` and `clients.TestF92ImportReportsEveryExpiry` cover both in the repository. |
| `group_add_repeat_after_wipe` | Fails too | A promise that was withdrawn before 0.4.0. It wipes all five members of a group that already holds shards, which loses their names. The manual and the command's error say not to. | None. `admin.TestF43GroupAddFinishesAfterItsNodesAreWiped` and `admin.TestF86FailedAddGroupSaysThatTheNewGroupHoldsData` test what is promised. |

The three other scripts that run `group recover` pass unchanged with the new procedure.

**One script passed without testing its bug.** `dispatcher_sends_two_cars` pauses the gateway at the first `QUOREG.SETAT`, which is now a part of the takeover and no longer the assignment. With a dispatcher that
does not finish its predecessor's intent, the script still passed. Its successor pauses at the assignment. That fails with the changed dispatcher, and passes with the real one, as `clients.TestF90ReplacementOfADispatcherSendsNoSecondCar` requires.
The other scripts were not checked with such deliberate defects, so more of them may have lost their trigger.

A second model accepted both successors. It ran the one for `import`, and read the other.

## Soak tests

| Test | Extent | Result |
|---|---|---|
| `faults.TestSoak`, seed 20270110, two cores | 20 minutes, 428 faults of 14 kinds, 40 million writes of drivers | Passed. All 107 histories, with 5.4 million operations, are linearizable. |
| `cli.TestSoakOfLostHosts`, seeds 601 to 612 | 12 clusters, in each of which spares replaced 18 hosts under load, with a further crash or pause each time | All passed, with 216 replacements. |

| Largest node in `TestSoak`, median | First third | Second | Last | Limit for the last |
|---|---|---|---|---|
| Resident memory, MB | 57 | 56 | 67 | 78 |
| Disk, MB | 17 | 19 | 21 | 32 |
| Open files | 32 | 32 | 32 | 48 |

Memory and disk rose within their limits. The cause was not examined, and 20 minutes cannot exclude a slow leak.

## Open defects

| Defect | Outcome |
|---|---|
| Concurrent large `MGET`s stall a gateway. | [Fixed](large-mget-stall.md) |
| A closed loop near its timeout is refused. | [Rarer with small values](send-window.md#a-queue-that-stays-below-the-timeout), and still a known issue. That work also fixed seconds without goodput in a slight overload. |
| Calls time out after a host has lost its large packets. | Open. The simple fix [costs too much](lossy-networks.md#backoff-at-the-nodes-end). |
| Tombstones count toward no quota. | Open, and [not attempted](quotas.md) |
