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

The first version of that merge still lost writes. The simulator showed each of these cases, and a model acting as an independent
tester found the second and third on real processes:

| Loss | Fix |
|---|---|
| The move's clock was ahead of the recovery's, so the group dropped the shard. | A move's tag has a logical time, just after the latest forced recovery that it knows of. |
| The recovered group moved the shard to a third one, and the owner dropped it. | The tag also names the move's source. An owner that was not the source becomes a target. |
| An idle client passed on the target of the missed move, after which its owner register looked like the end of an ordinary move. | Such a target retains the shard too. |
| All five members were replaced before the groups met, and no incarnation showed the recovery any more. | Later incarnations inherit its time. |
| A cycle of one group voided the values of the other. They were marked a second later, and a read or move in between missed them. | A sweep names the group that its cycle scanned. A member that receives another group's sweep of such a shard stops serving in the same instant, and recovers. |
| A void value was kept only if three members held it, which a stopped member or a lost disk prevented. Void tombstones were not kept, so deleted names returned. | That recovery marks the newest record of each name on any three trusted disks. Each disk reports the sweep that it has freed, which separates reclaimed names from unmarked ones without counting holders. No other path frees those records, even for space. |
| A cycle that had scanned one group swept after `rebalance` had merged both. | That move first reads the shard by R27, which marks every value. |
| After three moves of the recovered side, an owner took the tags for moves that it had only missed, so a cycle erased its values. Real processes lost 181 of 181. A second forced recovery did the same after one move. | A move away from a group that was recovered while it owned the shard is a **fork**. Each tag inherits the forks of the 31 counters before it. If two owners disagree on a fork that both could know of, the loser retains the shard. |
| A tester recovered the group once before. The missed move was then a fork too, at the same counter. | After a fork, each change of the logical time counts as one. Two owners with the same forks must thus have the same logical time. |
| That tester let the owner return on five copied disks, none of which added a target. | An intact copy adds targets as a trusted disk does. |
| A sweep reached the winning owner before the loser's retaining target, after two moves on either side. | The owner contests a sweep from neither itself nor its source if the two differ in logical time, as two branches do. |
| The owner was draining, and added no retaining target. | Only a removed group adds none. |
| A member read its peers' disks before they knew of the sweep, and a Create completed in between. | It first sends them its directory. |
| A peer could mark and free a sweep between reading its records and reporting that sweep, also between two pages. | It reads the sweep before and after the records, and all pages must have one sweep. |

Apart from that tester's two, the last seven rows are from a fixer's review, in which the simulator ran 216 combinations of moves, cycles and recoveries on both sides. The
last one was shown only in unit tests.

| Rejected | Reason |
|---|---|
| Requiring a quorum of each other group | Three lost hosts take three disks of many groups at once. |
| Letting `group add` wait for all five members | It must work with two members down, and the remaining disks can be copies from before it. |
| No cycles after a forced recovery | A cluster of one group could never reclaim again. |
| Refusing the names of undecided void values, and counting holders as before | With two members down, one holder in three stays undecided, also after an ordinary delete. |
| Marking its own records when a member receives the sweep | A member that has missed a cycle of its own group would bring deleted names back. |
| Contesting the sweep of every ordinary target | After moves that one member had missed, it brought 222 of 222 deleted names back in a cluster that had lost no disk (F192). |
| The distance to the latest fork, in place of a set | A second forced recovery hides the first fork. |
| Ignoring a sweep from an earlier owner | After an ordinary move, that sweep must still void the records of stale disks. |

## What stays open

Until it hears from a node that knows of the move, the group serves the moved shards from its old disks. No fix is possible.
Compare two runs in which D and E stop, A, B and C later lose their disks, and the operator runs `group recover`:

1. Nothing happens in between. The group is the whole cluster, and the manual promises that it serves again.
2. A `group add` happens in between, and the added nodes are silent from the loss on.

The command, D, E and the empty nodes have the same state and receive the same messages, so they serve in run 2 too. Both groups can
then answer wrongly. When they meet, each name gets the newest version that either still holds.

A name that one group has deleted and reclaimed meanwhile returns if the other holds a value. That has no fix either. The recovered
group must reclaim, because it must in run 1. Let it write and delete the name x in one run and the name y in another, where the
owner holds values of both. After the sweep, both groups have the same state in both runs, but x must be absent in only the first.
The owner could refrain from cycles while any other group is silent. That was rejected: it covers one direction, and one failed group
would fill all others.

One loss remains, and has not been shown to be unavoidable. If the recovered side moves one shard over 32 times before the groups
meet, its tag has lost the fork. Three moves also suffice if the missed move was a fork itself, and a third forced recovery falls between
them. A member of the owner then adds a speculative target (F192), so a cycle of the other side still erases its values.
A tag of fixed size always has such a limit. Removing it needs a history that grows with the moves, which was not attempted: release 0.3.0
refuses new kinds of directory registers.

Release 0.3.0 has none of these rules. Its moves carry its clock, and a group with fewer than three upgraded members frees the void
values.

## Cost

`group recover` takes 5 s longer if no other group serves, and can exit with 3. After the first move, each node has two more
connections, and sends one more request of about 600 bytes every 2 s. A group that receives the other's sweep recovers once more,
in which each member reads those shards from its peers. That took 0.3 s with 3,000 names, and once 1.9 s without a quorum while
one member was down and another paused. A member that misses two moves of a shard, or
one by release 0.3.0, after a forced recovery can add a needless speculative target, which `rebalance` removes.

## Tests

`TestF80*` in the simulator, `internal/node/replica` and `internal/client/transfer`, and the mutations `missed-move-drops-shard`, `concurrent-owner-drops-shard`, `contested-values-freed`,
`recovery-frees-contested-values`, `retained-values-not-marked`, `forks-not-inherited`, `later-fork-retains-shard`, `recovery-after-fork-not-counted`,
`other-branch-not-contested`, `marking-precedes-sweep` and `freed-sweep-read-once`. The expected failures are
`TestF80RecoveredGroupServesNoShardOfSilentUnknownGroup`, `TestF80NameThatOneOwnerHasReclaimedStaysDeleted`,
`TestF80ThreeRecoveriesAndThreeMovesEraseNoWriteOfTheOwner` and `TestF80ThirtyThreeMovesAndACycleEraseNoWriteOfTheOwner`.
