# F101: a removal fills its destination

**Found.** By a model acting as an independent tester. Reads, overwrites and `backup` of the moving shards then failed, and
the removal could not be undone.

**Cause.** Every read of a name that a target lacks writes it back there (R10). A move from a draining owner copied without a
bound, and R12 forbade that owner to take the shards back. Two related faults affected every kind of move:

- A move added its target whatever the size of the shards. After an interruption, reads alone filled a small destination.
- After one refusal, a plan skipped all moves to that group, also those that already had a target.

**Fix.**

- A draining group receives the shards that it still owns, so every owner can cancel a move.
- A removal measures its shards, and refuses before `draining` unless they fit. So does its dry run. Each step does the same before it adds a target.
- A node refuses chunks beyond its 10% reserve, unless its group owns the shards.
- A member that refuses a chunk cancels such a move only if the reserves of the others are too small as well.
- A plan finishes or cancels each of its moves that has a target.

**Why R12 stays safe.** The danger is a delayed command that makes a removed group G the owner. It must first store a chunk at
a quorum of G, whose members then hold its target and have G as the owner. A removal finishes only after it has stored a
directory in which G owns nothing at a quorum of G, and found no active target of G in the replies. The two quorums share a
member. If that member stored the chunk first, the removal sees the target, and moves the shard again. Otherwise the member
refuses the chunk. Without a quorum of G, the same holds for the command's read at a quorum of the next owner.

**Rejected.**

- Reads that omit the write-back at a full target. The chunk may have been read before the value was written, so the value
  would disappear when the move finishes.
- A cancellation without a copy. After `group recover`, a target can hold writes that the owner lacks (R19).

**Open.** A command is interrupted after it has added a target, the destination then grows, and the rest of the step exceeds the
space between its limit and its physical capacity. Reads then fail until a repeated command returns the shards. Nodes do not run
moves, and a step that is small enough to exclude this would make large hash tags immovable.
With default limits, that step must exceed about 60% of the destination's limit, unless another program fills its volume.

**Failed attempt at the open part.** Stores visited the target before the owner, so that a version at a quorum of the owner
should be at the target or in every later chunk, and reads returned such a version without a write-back. The expected failure
then passed, but this schedule was not linearizable:

1. A Put reaches one member of the owner before the target exists, and is abandoned.
2. The move copies the older value from three other members, and pauses before it sets the owner.
3. Repair spreads the Put to a quorum of the owner, and a Get returns it.
4. The move sets the owner, and a Get returns the older value.

**Why no read alone can fix it.** Setting the owner is an unconditional write, after which only the target and higher targets keep
their records. A reader cannot tell an ended command from a paused one, or when a version reached the owner. It must therefore
leave its version at the target, which has no space, or add a higher target, which needs the cluster secret (R14) and a copy. Two
designs remain, neither built: nodes that cancel moves themselves, or chunks with a token that a refused write-back invalidates,
which commands of 0.3.0 would not send. Reserving the step's size would not cover a volume that another program fills.

**Cost.** A removal reads the sizes of its shards once more, and each step the status of its source. The memory of a shard is an
estimate. A draining group of 0.3.0 still refuses to take shards back, and the command then exits with 3.

**Test.** `admin.TestF101*`, `simulation.TestF101DelayedReturnOfAShardLeavesNoRemovedOwner`, and the mutation
`draining-group-receives-any-shard`. For the open part, `admin.TestF101ShardOfAnInterruptedMoveStaysReadableWhenItsTargetFills`,
and for the schedule above, `reclamation.TestF101ReadWritesBackToATargetAlthoughTheOwnerConfirms`.
