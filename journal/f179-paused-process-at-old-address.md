# F179: a paused process at a member's old address keeps that member from serving

Found by a model acting as an independent tester of the fix of F81, which caused it. It stays open.

## Symptom

Five intact volumes restarted on each other's addresses, and two members hung before the others started. The two members whose old
addresses those had taken stayed in recovery until the pause ended, so the group had no quorum. No answer was wrong.

## Cause

A node at a new address waits while a process at its recorded address accepts a request and does not answer. That process may be
the original of a cloned disk.

## Why no fix is possible with that of F81

1. The volumes of C, D and E move to the former addresses of E, A and B. A and B move to those of C and D, and are paused at once.
2. C and D are paused, and A, B and E are stopped. Clones of C, D and E start at the addresses of E, A and B.

The paused processes have sent nothing since the others started, so the running nodes have the same state and receive the same
messages. Serving in run 1 means that clones replace paused originals in run 2, and that their writes are lost with them. That is
worse than a wait which ends when the process resumes or is stopped, so the fix of F81 stays.

Ending the wait if another member has announced the address was rejected. It does not cover this run, and the announcement can be
older than the original's use of that address.

## Test

`TestF179MovedMemberServesWhileItsOldAddressHasAPausedPeer` in `test/recovery` is the expected failure.
