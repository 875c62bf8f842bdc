# F179: a paused process at a member's old address keeps that member from serving

Found by a model acting as an independent tester of the fix of F81, which caused it. It is fixed unless the process is
paused before it has recorded its address.

## Symptom

Five intact volumes restarted on each other's addresses, and two members hung before the others started. The two members whose old
addresses those had taken stayed in recovery until the pause ended, so the group had no quorum. No answer was wrong.

## Cause

A node at a new address waits while a process at its recorded address accepts a request and does not answer. That process may be
the original of a cloned disk.

## Fix

The wait ends if the directory lists another member at the recorded address, and this disk has the member's current incarnation.
That incarnation's process listened there without interruption, so it has ended if the other member came later. To know the order,
each incarnation notes in the metadata the members that the directory already listed at its address.

A second tester exchanged the addresses twice. A member from that note had then left and returned, and was still ignored. The node now
records in its local record when the directory shows that all of them have left, and counts every member from then on.

A third tester showed what remains of this: a member from that note returns without the node having seen it at another address. Comparing
its incarnations was not attempted. One that step 1 had missed would let a clone replace a paused original, which is worse than the wait.

## Why the rest has no fix with that of F81

1. The volumes of C, D and E move to the former addresses of E, A and B. A and B move to those of C and D, and are paused at once.
2. C and D are paused, and A, B and E are stopped. Clones of C, D and E start at the addresses of E, A and B.

The paused processes have sent nothing since the others started, so the running nodes have the same state and receive the same
messages. Serving in run 1 means that clones replace paused originals in run 2, and that their writes are lost with them. That is
worse than a wait which ends when the process resumes or is stopped, so the fix of F81 stays.

The fix reduces the exposure from any pause of the successor to one in its first seconds, or while its group has no quorum.

## Tests

`TestF179*` in `test/recovery` and `internal/node/replica`. `TestF179MovedMemberServesWhileItsOldAddressHasAPausedPeer` and
`TestF179MemberServesWhileItsPredecessorHasReturnedAndIsPaused` are the expected failures.
