# F92: expiries are dropped, and expiring keys deleted

Found by a model acting as an independent tester. `import` made hash fields with an expiry, and keys with one above 292
years, permanent without a report. `export --delete-missing` deleted the expiring keys that `import --skip` had left.

## Cause

Fields' expiries were never read, and a long time to live overflowed to a negative duration. The export treated every
expiring string as one that had been imported. The expiry was also read only before the value, so a `SET` with `EX` in
between lost it.

## Fix

Every reply of `PTTL` but -1 and -2 is an expiry, and it is read again after the value. `HPTTL` checks the fields of each
converted hash; a field that is gone by then is omitted. The first fix read that hash again, which never ended for a
busy one. `--delete-missing` keeps and counts expiring keys.
After an import with `--convert expiring`, `--delete-expiring` gives the earlier behavior.

An import sends one more command per key, and a further one per hash.

Tests: `clients.TestF92ImportReportsEveryExpiry` and `TestF92ExportKeepsExpiringKeys`.

**Review.** A model that read the correction found that a hash whose fields were all replaced between HGETALL and HPTTL
was omitted. Such a hash is now read again (`clients.TestF92ImportKeepsAHashWhoseFieldsAreReplacedWhileItIsRead`).
