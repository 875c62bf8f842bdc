# F153: `group recover` expired timestamps that were seconds old

Found by a model acting as an independent tester of the fix of F79, which caused it. After a move to new volumes, a timestamped
write with an age of 6 s expired, and so did every report that had been queued during the outage.

## Cause

Current copies are identical to copies from before a cycle whose sweep only a silent gateway knows. That sweep voids every record
with a lower mark when it arrives, and the mark of a timestamped write is its timestamp. The command therefore raised the fence to
the present, and a first fix to 10 s before it.

## Fix

The command raises the fence only to 1 above the floor that it knows, which still changes the placement. A sweep carries the
logical time of its cycle (F80). A member that receives one from before a forced recovery stops serving in the same instant, marks the
records of a quorum, and serves again. So does a group to which the shard has moved since. A forced recovery thus no longer depends
on the clocks of earlier cycles, unless release 0.3.0 ran them.

| Rejected | Reason |
|---|---|
| Raising only the floor, and marking a PutAt with it | Coordinators of release 0.3.0 do not, so their acknowledged writes would be lost. A DeleteAt must not take that mark (R30), and its value would return. |
| Letting the replicas raise the mark | A write whose query preceded a cycle would outlive the tombstone that superseded it. |
| Marks at the clock with a low fence | A member that finishes its recovery late would give that mark to a newer write with an old timestamp, which could then outlive its tombstone. |
| A fence at the default minimum age of 10 minutes | Cycles use 10 s when space is short, or on request. |

## Cost

When such a sweep arrives, the group recovers once more. That also happens if a cycle was running during the command. Nodes of
release 0.3.0 apply the sweep at once, so the gateways and clients from before the command must be restarted before a rollback.

## Tests

`TestF153*` in the simulator and in `internal/admin`, and the mutation `cached-sweep-not-contested`.
`TestF79CachedSweepVoidsNothingAfterRecovery` expected the old timestamp to expire. It now requires that the write succeeds and
survives the sweep. `TestF79CachedSweepVoidsNothingAfterAMove` covers the next owner.
