# F85: import and export miss lost keys

Found by a model acting as an independent tester. An import from a replica exited with 0 with a fifth to two thirds of the
keys, when the primary evicted keys or restarted empty. An export did not notice `CLUSTER FLUSHSLOT`.

## Cause

Only the server that was read was checked. A replica receives evictions as deletions, and keeps its run ID through a full
resynchronization. The list of flush commands was incomplete.

## Fix

- The replication ID is part of a replica's identity. It changes whenever a replica takes the data of another history.
- A replica's primary gets the same check as the source, from before the first page to after the last.
- An export ends by checking that every key exists, which covers unknown causes. An import cannot, because live writers
  delete keys, so the list also has `CLUSTER FLUSHSLOT`, `SFLUSH`, `TRIMSLOTS`, `REPLICAOF` and `DEBUG`. Of these, only the first was tested.

## Cost

An export sends one `EXISTS` per key, and fails if another client deletes an exported key. A primary also changes its
replication ID when its first replica connects, which failed the first fix during `valkey-cli --rdb`; only a
replica's ID counts now. `--allow-replica-lag` omits the primary's
check, so its evictions then go unnoticed.

Tests: `clients.TestF85ImportFromAReplicaChecksItsPrimary`, `TestF85ExportFailsIfAKeyIsMissingAtTheEnd` and
`TestF85ImportFailsAtAFlushOfASlot`.
