# F196: `group recover` lost every record after its empty members had been upgraded

Found by a model acting as an independent tester of the fixes of F79 and F151.

## Symptom

Two members missed a cycle, and the other three restarted empty with release 0.3.0. `group recover` told the operator to upgrade
them. It then exited with 0, and every name was absent.

## Cause

A forced recovery omits the values that are void under a sweep that three members have freed, because one of those holds each mark.
Release 0.3.0 does not record what it has freed, so the three empty disks counted as having freed every sweep of their directories.

## Fix

A disk that is already untrusted when it starts counts as having freed no sweep, unless it is a copy or its only evidence is a
rollback that a peer has seen. Such a disk is a complete earlier state.

| Earlier attempt | What a tester showed |
|---|---|
| Exempting only the copies that are marked as intact | Deleted names returned in a move to new volumes, because 0.3.0 sets no such mark. |
| Exempting no rolled-back disk | In the simulator, a deleted name returned from a stale disk if those restarted before `group recover`. |
| Covering only disks without an incarnation | The loss remained if the disks had kept their `metadata`. |

## Test

`TestF196UntrustedDiskReportsAFreedSweepOnlyIfItIsACopy` in `internal/node/replica`, and
`TestF196RolledBackDisksThatRestartBringNoDeletedNameBack` in the simulator.
