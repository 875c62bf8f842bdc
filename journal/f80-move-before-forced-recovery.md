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

Requiring a quorum of each other group was rejected: three lost hosts take three disks of many groups at once.

## What stays open

Until it hears from a node that knows of the move, the group serves the moved shards from its old disks. No fix is possible: to
the command and the five nodes, that run is identical to one without the `group add`, in which they must serve. Afterwards,
names that the owner has deleted and reclaimed can return, and a cycle that the owner ran meanwhile voids the earlier writes of
the recovered group. The target depends on the clocks of the move and the recovery being in that order.

## Cost

`group recover` takes 5 s longer if no other group serves, and can exit with 3. After the first move, each node has two more
connections, and sends one more request of about 600 bytes every 2 s.

## Tests

`TestF80*` in the simulator and in `test/knownissues`, and the mutation `missed-move-drops-shard`.
