# F131: missing timestamps, truncated files and hidden fields of `INFO`

A model that reviewed the journal and the manual listed these cases.

## Fixed

| Case | Cause | Fix | Test |
|---|---|---|---|
| `import` exits with 0 for a source that hides fields of `INFO`. | An absent counter was read as 0, and so never changed. | `import` and `export` refuse that server without `--allow-incomplete-info`. | `clients.TestF131ImportRefusesASourceThatHidesFieldsOfInfo` |
| It accepts the output of a failed `scan --json` or `restore --print`. | They flushed complete lines after an error. | They withhold the end of the last object until they have succeeded, so a command that fails after its first record leaves an invalid line. | `TestF131OutputOfAFailedScanIsNoValidInputOfImport` in `cmd/quoreg` |

## Open

| Case | Why |
|---|---|
| A scan fails before its first record, or a signal cuts a blocked write at a line end. | A header and a trailer of white space, which existing readers ignore, could reveal both, and most of the next case. That was not attempted. |
| Another program cuts a file at a line end. | The result is, byte for byte, the complete output for fewer names. Requiring a trailer would refuse every existing file, and the documented filtering of `restore --print`. A backup has a checksum. |
| An older timestamped write replaces a value from Redis, JSON lines or format 1. | The source is identical whether the value is older or newer than the write. Any invented timestamp is wrong in one of those cases, and then discards a newer report. |
| It replaces the restored value of a plain Put, or follows a plain Delete. | A backup could keep those counters, but every record would then have the open cases of [F82](f82-restore-replaces-write.md) and [F84](f84-order-of-restores.md), which lose acknowledged writes. Now only names that mix both kinds of write are affected. |
| It follows a DeleteAt that the source had reclaimed. | The tombstone no longer exists. A new backup format could carry the source's fences, and a restore could raise those that are in the past. That was not attempted. |

`test/knownissues/restore_test.go` shows the first two.
