# F80: a recovered group claimed shards that had moved

Found by a model acting as an independent tester.

## Symptom

Two disks missed a `group add`, and the other three were lost. After `group recover`, the group answered "not found" for the
added group's names. Up to a minute later, it dropped the writes that it had acknowledged for them.

## Cause

The command forced service under whatever directory it could find. The added group, which nobody that it asked knew of, made
contact only about once a minute per node.

## Fix

- Once a shard has moved, each group exchanges its directory with the next one every 2 s.
- If no group has a quorum, the command waits 5 s for such an exchange. It reads the directory of every node that it names.
- It refuses unless one member of every other known group answers, in any state.
- A recovered group that later learns of an earlier move makes itself a target of those shards, and so keeps its writes.
  Operations read both groups until `rebalance` has merged them.
- While both groups serve a shard, a reclamation cycle of either marks only its own values. Its sweep then voided those of the other
  group, including every old value of the healthy owner. The members now mark a value that is void at three of them, instead of
  freeing it. They look for such values only in shards that moved before the forced recovery of another group.

A cycle that includes a group leaves each name marked, overwritten or deleted at a quorum, so at most two members keep a deleted
value. A value that is void at three was therefore outside the cycle, or is a write with an unknown outcome, which may take effect
at any time.

| Rejected | Reason |
|---|---|
| Requiring a quorum of each other group | Three lost hosts take three disks of many groups at once. |
| Letting `group add` wait for all five members | It must work with two members down, and the remaining disks can be copies from before it. |
| No cycles after a forced recovery | A cluster of one group could never reclaim again. |
| Ignoring a sweep from an earlier owner | After an ordinary move, that sweep must still void the records of stale disks. |

## What stays open

Until it hears from a node that knows of the move, the group serves the moved shards from its old disks. No fix is possible.
Compare two runs in which D and E stop, A, B and C later lose their disks, and the operator runs `group recover`:

1. Nothing happens in between. The group is the whole cluster, and the manual promises that it serves again.
2. A `group add` happens in between, and the added nodes are silent from the loss on.

The command, D, E and the empty nodes have the same state and receive the same messages, so they serve in run 2 too. Both groups can
then answer wrongly. When they meet, each name gets the newest version that either still holds. A name that one group has deleted and
reclaimed returns if the other holds a value, because the first cannot tell it from a name that it never had.

These losses remain, and have not been shown to be unavoidable:

- The target and the marks depend on the clocks of the move and the recovery being in that order.
- Voided values read as absent until they are marked, one or two seconds later for a small table. A move in that time omits them.
- A value is still freed if fewer than three serving members hold it, or if members that are near a space limit cannot ask all
  others or are recovering. A node of release 0.3.0 frees it at once.

## Cost

`group recover` takes 5 s longer if no other group serves, and can exit with 3. After the first move, each node has two more
connections, and sends one more request of about 600 bytes every 2 s. In a shard that moved before a forced recovery, a member
that has missed a deletion reads that shard from its peers before it frees the value.

## Tests

`TestF80*` in the simulator and in `test/knownissues`, and the mutations `missed-move-drops-shard`, `contested-values-freed` and
`recovery-frees-contested-values`.
