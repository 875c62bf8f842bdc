# F153: `group recover` expired timestamps that were seconds old

Found by a model acting as an independent tester of the fix of F79, which caused it. After a move to new volumes, a timestamped
write with an age of 6 s expired.

## Cause

The command raised the fence to the present.

## Fix

The fence stays 10 s behind, the lowest minimum age of a cycle. The cost is less tolerance: the members' clocks must not be behind
those of the last cycle by more than the time since.

## What stays open

Older timestamps still expire. Current copies are identical to copies from before a cycle whose sweep only a silent gateway knows.
That sweep voids every record with a lower mark when it arrives, and the mark of a timestamped write is its timestamp. The group
must therefore refuse such a write, or give it a higher mark.

| Option | Why it was rejected |
|---|---|
| Raising only the floor, and marking a PutAt with it | Coordinators of release 0.3.0 do not, so their acknowledged writes would be lost. A DeleteAt must not take that mark (R30), and its value would return. |
| Letting the replicas raise the mark | A write whose query preceded a cycle would outlive the tombstone that superseded it. |
| Marking the values once the sweep has voided them, as for F80 | They would read as absent until then. |
| A fence at the default minimum age of 10 minutes | Cycles use 10 s when space is short, or on request. |

Each one trades a refusal, which the writer sees, for a lost write or a wrong answer.

## Test

`TestF153ForcedRecoveryExpiresNoTimestampBelowTheMinimumAge` in `internal/admin`. The script of F153 in
`test/knownissues` shows the rest.
