# F83: a restore drops a saved version silently

Found by a model acting as an independent tester. An older report reached the new cluster before the restore. The restore
then omitted the saved delete, or the timestamp of an equal value, and exited with 0.

## Cause

The loader ignored every refused DeleteAt. After a refused PutAt it compared only the values.

## Fix

After any refusal, the loader compares the name's state with the saved one.

- If they differ, it lists the name. That now includes a value in place of a saved delete, also an expired one.
- If they are equal but the name's version is lower, it lists the name too. The first fix raised the version with an
  ordinary PutAt. A tester showed that this replaced 1 to 2% of concurrent, acknowledged writes.

A refused delete costs one more query. A restore into a cluster in which a deleted name has a value now exits with 1.

Test: `admin.TestF83RestoreListsANameWithAnOlderReport`.
