# F93: the undecidable case was wider than necessary

Found by a model acting as an independent tester.

## Symptom

Members A, B and C held a write. C crashed 300 ms later, and one bit of its last batch flipped. With A and B paused, C, D and E
formed a quorum and returned the older value. The same happened after a rollback of C while A still answered, but slowly.

## Cause

- Replay could not tell a damaged last batch from a torn write, because nothing on the disk recorded that the sync had finished.
- R17 gave up on a peer one grace period after three trusted disks, also in a forced recovery, even if it was sending records.
- R17 gave up on a peer after 200 ms if only the other members could not reach it.
- A peer whose disk was stalled or full was never asked for its records, because it could not first persist the incarnation.

## Fix

- After each batch is durable, and before it is visible or acknowledged, the node writes its sequence to the file `commit`.
  Batches that end before that sequence are evidence under R18. A crash between the two writes leaves an unacknowledged batch.
- Step 3 awaits a peer for as long as it transfers. Once three of its transfers have failed, only newer records extend the wait.
- Reports of silence do not apply to a peer that has replied to this recovery.
- The records of a peer that has not persisted the incarnation within 200 ms are merged anyway. It does not count in the quorum.

## Rejected

| Option | Reason |
|---|---|
| Writing the marker after the acknowledgement | A crash in between leaves the bug. |
| A checksum or parity per sector | A block that reads as its old content still looks like a write that never happened. |
| A second copy of the batch in the same write, which the next batch overwrites | It doubles the bytes, and a torn next batch destroys the copy. |
| Treating every torn batch as damage | A power failure could leave three untrusted disks, and stop a group that lost nothing. |
| Awaiting a peer whenever any chunk arrives | Tried. A transfer that always failed after its summary blocked the recovery forever. |

## What no protocol can decide

Let S be a state that C's disk had, or that a power loss could have left, before C acknowledged the write w.

1. C stops in the state S, and w never completes. A and B fail permanently. C, D and E are an intact majority, so P3 requires
   them to answer a read, with the value before w.
2. A, B and C acknowledge w. C stops, and its disk returns to S. A and B are silent, and D and E have heard of nothing since S.

C, D and E have the same disks and receive the same messages in both runs, so after the same finite time they give the same
answer. It is wrong in the second. Telling a fourth member of each write before acknowledging it would violate P3 with two members
down, as would waiting for A or B. The second run needs a disk that loses every write since S, the marker included: a block-level
rollback, a copy that preserves the files' identity, or a sync that was falsely acknowledged.

A corrupt or missing marker counts as such a state, because 0.3.0 writes none and a power loss can tear a sector on some disks.
Separate damage to both the last batch and the marker therefore has the same effect.

## Cost

A commit takes two durable writes in sequence instead of one, so the disk's part of the write latency and the write operations
per commit double. In the storage tests' model of 30 saturated stores on a disk with 10,000 syncs per second, the longest latency
rose from under 10 ms to about 14 ms. No bound on the pause changes that (0.4 ms per node gave 20 ms, and none 23). Those tests run
with their original model and limits while the marker takes no time, and again with its sync and a limit of 15 ms. Reads are unaffected.

With fewer than three serving members, a restart now waits for the comparison with its slowest answering peer (F157).

## Tests

`TestF93*` in `internal/storage` and `internal/testing/simulation`, and `TestCheckQuorum`. The simulator flips bits in the last
batch in both fault models. The mutations are `acknowledgement-without-marker`, `slow-peer-not-awaited` and `stalled-peer-not-asked`.

**Independent check.** A second model showed that a holder whose chunk took over one grace period still counted as
silent. Arriving bytes now end the silence (`simulation.TestF93RecoveryAwaitsAChunkThatOutlastsTheGracePeriod`). It also
judged the changed pacing tests and the changed test of F45 to be weaker than before. The fix of F157 has restored
the original test of F45.
