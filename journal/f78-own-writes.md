# F78: a connection took the writes of others for its own

**Found by** a model acting as an independent tester.

**Symptom.** After a connection had stored over 512 counters, its abandoned `SET` replaced a newer one although the close was visible.

**Cause.** The set of own counters was bounded, and contained every counter up to the highest evicted one.

**Fix.** Each connection has its own writer ID, so the tag shows whose a plain write is. The set and the repetition of a refused
write are gone. A mutex keeps the sequence unique across the coordinator's loops.

**Failed attempt.** The writer ID alone does not cover `QUOREG.SETAT a`, `DEL a` on one closed connection, because a timestamped
tag names no writer. The version cache of F127 records it. An eviction from that cache causes a refusal, never an overwrite.

**Cost.** One uncontended lock per write. Tags keep their format.

**Tests.** `TestF78WriteIsRefusedAfterManyOwnCounters`, `TestF78ClosedConnectionIsNotRefusedForItsOwnTimestampedWrites`, and the
mutation `gateway-shares-writer`, which replaces `gateway-ignores-lower-counters`.
