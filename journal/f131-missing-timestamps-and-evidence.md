# F131: missing timestamps, truncated files and hidden fields of `INFO`

A model that reviewed the journal and the manual listed these cases.

## Fixed

| Case | Cause | Fix | Test |
|---|---|---|---|
| `import` exits with 0 for a source that hides fields of `INFO`. | An absent counter was read as 0, and so never changed. | `import` and `export` refuse that server without `--allow-incomplete-info`. | `clients.TestF131ImportRefusesASourceThatHidesFieldsOfInfo` |
| It accepts the output of a failed `scan --json` or `restore --print`. | They flushed complete lines after an error. | They withhold the end of the last object until they have succeeded, so a command that fails after its first record leaves an invalid line. | `TestF131OutputOfAFailedScanIsNoValidInputOfImport` in `cmd/quoreg` |
| The same, if `scan --json` fails before its first record. | Its output was empty. | It prints `{`. | `admin.TestF131ImportRefusesTheOutputOfAScanThatFailedAtItsStart` |
| The same, if a signal ends a blocked write at a line end. | A pipe takes part of a large write. | Each write has at most `PIPE_BUF` bytes, and ends within an object. | `jsonlines.TestF131InterruptedWriteLeavesAnInvalidLine` |
| An older timestamped write follows a DeleteAt that the source had reclaimed. | The backup had neither the tombstone nor the threshold that replaced it. | A backup ends with the highest floor, and `restore` finally raises every shard's fence to it, unless it is in the future. | `admin.TestF131OlderTimestampedWriteDoesNotFollowAReclaimedDelete` |

A tester broke the first version twice. It saved the sweep, which a restored cluster does not have, so a second backup lost the
threshold. And after a restore with `--prefix`, the next one omitted the tombstones below the new fence, so an import brought their
names back (`admin.TestF131RestoreInPartsKeepsDeletesAndPassesOnTheFloor`).

The second version stored such a tombstone with the floor as its timestamp. A model that followed a lead showed on real processes that it
then superseded a later PutAt at exactly the floor. In a shard without a sweep, a restored tombstone now does not expire. It keeps
its tag, and takes the floor as its mark. That is unsafe for a DeleteAt in general (the mutation `delete-at-raises-mark`), because a
repetition could outlast the sweep of its first attempt. A restored one stores only if its query finds the name unwritten, so no
cycle under that floor has remembered a tombstone of the name. If the fence passes it while it is being stored, it is repeated.
The tests are `admin.TestF131RestoredTombstoneBelowTheFloorSupersedesNoLaterWrite`, `reclamation.TestF131*` and the mutation
`restored-tombstone-expires`.

The floor is encoded as a tombstone with an invalid timestamp, which 0.3.0 omits, so the format stays 2
(`fixtures.TestPreviousReleaseRestoresABackupWithAFloor`). Raising a fence needs the role `admin`, and takes 2.5 s. Like a cycle,
it applies to all names of the destination, and the first read of each value below it takes a write-back.

## No fix

| Case | Why |
|---|---|
| Another program cuts a file at a line end, or a producer ends before it has written anything. | The result is, byte for byte, the complete output for fewer names, and `import` reports their number. A trailer, even one that only a header of white space announces, would refuse the documented filtering of the lines. A backup has a checksum. |
| An older timestamped write replaces a value from Redis, JSON lines or format 1. | The source is identical whether the value is older or newer than the write. Any invented timestamp is wrong in one of those cases, and then discards a newer report. |
| It replaces the restored value of a plain Put, or follows a plain Delete. | A backup could keep those counters, but every record would then have the open cases of [F82](f82-restore-replaces-write.md) and [F84](f84-order-of-restores.md), which lose acknowledged writes. Now only names that mix both kinds of write are affected. |

`test/knownissues/restore_test.go` shows the first two.
