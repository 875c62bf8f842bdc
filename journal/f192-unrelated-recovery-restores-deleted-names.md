# F192: deleted names returned, because another group had once run `group recover`

Found by a model acting as an independent tester of the first fix of F80, which caused it.

## Symptom

A shard moved from G to H, and a third group later moved to new volumes. During a cycle of H, the shard began to move back, and three
members of G restarted. About 200 of 314 deleted names had their old values again, although no disk was lost. In a second find, members of H that
had missed a delete kept its value while another member was down, and `DBSIZE` counted it.

## Cause

Drops are not logged, so the restarts restored G's old values. Any forced recovery made every shard that had moved earlier contested,
and a value that was void at three members of such a shard was marked. The cycle had scanned H before G became a target.

## Fix

A sweep names the group that its cycle scanned (F80). That of the owner is contested only if the owner or its source was recovered
after the cycle began, or if a recovered group has retained the shard.

A tester then brought the names back through that last rule. A member that had missed two moves took them for those of a
second owner, and retained its old values. A member now retains a shard only if the tags show that the other move cannot have followed
its own. Otherwise it adds a target that retains nothing.

Another tester showed that such a target still contested a sweep from before a forced recovery of the owner. Its whole group had missed
that cycle, so 222 of 222 names returned. The tag now marks the target as **speculative**, and its group contests no sweep of that shard.
Exempting every target was rejected: the chunks that a running move has stored need their marks. A move to a speculative target therefore
first replaces it by an ordinary one. A further tester let the member add its target under an outdated owner, so the mark now counts with
any known group as the source.

A member of release 0.3.0 that restarted empty also lowered the time of its group's recovery, so a later move looked like an earlier one
to a member that had been down. A member now uses the lower of its own time and the one that arrives with the move.

## Test

`TestF192*` in the simulator and in `internal/node/replica`, and the mutation `speculative-target-contests-sweep`.
