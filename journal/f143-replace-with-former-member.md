# F143: `replace` reported success for a former member

Found by a model acting as an independent tester. X was replaced by Y while it was cut off. `replace Y X` then exited with 0 and
replaced nothing, so the group stayed at four members.

## Cause

The command joined only a node that was uninitialized or retired, and took X's stale `serving` for its result.

## Fix

It joins any node whose address is not the member's, after giving it the directory. It succeeds only if a quorum then has that
address. `replace --host` shares the code. It costs one more exchange of the directory.

## Test

`TestF143ReplaceJoinsFormerMemberThatStillServes` in the simulator.
