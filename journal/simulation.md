# The simulator

## Problem

Recovery, moves and the commands are blocking code. They must run deterministically and unchanged, and cheaply enough
for 100,000 seeds.

| Option | Outcome |
|---|---|
| Rewrite them as state machines | Rejected on paper: several times the code, for the same checks. |
| Goroutines under `testing/synctest` | Rejected on paper: the clock is virtual, but the order of runnable goroutines is not seeded. |
| One `iter.Pull` coroutine per task, resumed by one event queue | Chosen. A crash unwinds the tasks with a panic. Coroutines are reused, which keeps their stacks. |

## Cost

The aim was 30 ms of CPU per seed. It is 95 ms on a 2-core VM with a load average above 10, and was 60 ms before
commands and the harsher faults. A seed sends about 2,500 requests and allocates 27 MB. The profile is flat: JSON of
control messages 22%, allocation 17%, the history check 1%. Injecting fewer faults during an outage lowered the share
of operations that were not applied from 33% to 27% and saved no time, so I reverted it.

## Oracles

- Model (a) needs damage that leaves evidence. Asking `storage.Open` whether it does would hide a broken detection. The
  simulator tracks the last batches through a wrapper of the file system, and flips bits only elsewhere.
- Seed 248 reported that an undamaged node distrusted its disk. The check was wrong: the node had been replaced, and a
  peer showed it the progress of its replacement before the member register.
- F8 failed after a power loss. The network was wrong: it did not retransmit a dial, so a member stayed unreachable for 3 s.

## Bugs

Seeds refer to the commit before each fix. No rule was wrong, and no history was non-linearizable.

| Bug | Found by | Fix |
|---|---|---|
| During a move, a Get that found a value in one group and a newer tombstone in the next returned "absent" with the old bytes. | Seed 97 | Clear the value. |
| A store that arrived after its shard had moved stayed at the former owner. Repair fetched and dropped it without end. | Reading; then seeds 11, 44 and 56 of 80, once convergence was checked | Drop foreign shards after a store with a placement mismatch. |
| Replay restores a dropped shard, and only a serving node dropped it again. A node that this put over its limit refused its peers' records, and never recovered. | Reading; `TestF18DroppedShardTakesNoSpaceDuringRecovery` | Drop from step 2 of R16 on. Dropping at replay would trust the directory of a damaged disk. |
| A forced recovery waited forever for a source that had stopped, although three peers had merged it and served. | Reading; `TestForcedRecoveryEndsWithThreeServingPeers` | Three serving peers also end it. |

## The first 100,000 seeds

At commit 1c549f3, 27 seeds failed, all with liveness violations. I traced the first 20.

| Seeds | Cause | Fix |
|---|---|---|
| 14626, 44953 | Product. Two moves of one shard superseded each other's target forever while its owner had no quorum: each conflict restarted the read, and so its timeout. | After a conflict, require a quorum of each group of the placement (`TestF23CompetingMovesFailWhenTheOwnerHasNoQuorum`). |
| None; found by reading that code | Product. The same livelock in a healthy cluster, if a step takes longer than the maximum backoff of 250 ms. | No upper bound on the backoff after a conflict (`TestF23CompetingSlowMovesFinish`). |
| 10714, 17256, 23792, 26517, 39009, 57304, 64864, 65598, 68008 | Check. The message suggested an unenforced deadline, but no call was pending: every node had lost its directory, and every client had restarted and could not connect. | That state ends the faults. A connected client or an initialized node still makes the timeout a violation. |
| 343, 15230, 20084, 30508, 42466, 43754, 56245, 57279 | Check. A delayed `group add` joined a founder after its group had been removed and its peers shut down. R19 keeps it in recovery. | A member may stay in recovery only if its group is removed and lacks three trusted disks. |
| 6335 | Check. A group whose `group remove` had stored `removed` and not returned had three untrusted disks. | The same. |

## What random schedules catch

The first generator passed 2,500 seeds, which showed little until it was measured against the mutations
(`TESTS=TestSeedSample scripts/mutate`, 250 seeds).

| Generator | Mutations caught |
|---|---|
| With one slow request kind per seed, and clients that reach a bare quorum | 7 of 15: the five of R3 to R7, `removal-without-removed` and `restart-outranks-replacement` |
| Also stores at a bare quorum, damage while two members are down, and a stall before a power loss | Of three survivors that I ran again, `state-visible-before-sync` and `no-recovery-on-restart`, but not `untrusted-disk-counted` |
| Directed schedules | 15 of 15 |

So the rules for incarnations and moves rest mainly on the directed schedules.

I first guessed that `directory-before-records` was harmless: once a move has read a quorum, three members never hold
the old placement at one time. But the replies to one query are not simultaneous. Two members that missed a write answer
before the move, and the third after it has recovered from peers that have dropped the shard.

## Second run of 100,000 seeds

The two harness corrections above were reviewed by a second author. Seeds 71754 and 82986 still failed. In both, an
earlier `replace` had timed out and left its node waiting for a quorum. `group recover` supplied one, the waiting node
superseded a member, and the command reported that retired member as a failure although the group served. It now accepts
a retired member, and still requires a serving quorum.

## Seeds after the batch interval was added

One more random draw changed every seed's schedule, and the same 100,000 numbers found seven new liveness failures. A range
that passes therefore does not exclude failures at a few per 100,000 seeds. None was a wrong answer.

| Seeds | Cause | Fix |
|---|---|---|
| 41656, 77031, 80739 at 0d4658a | A replacement kept the answers of two peers and never learned the new addresses of two others. | It syncs again when a probe shows another view. |
| 23567 at 0d4658a | A paused `group add` joined a wiped node to an abandoned group. | Founding joins carry the node's start ID. I first guarded only the first join; the promise check broke that with the later ones. |
| 92527 at 0d4658a | The check expected `group remove` to know of a group whose `group add` was killed before it told anyone. | The check first requires gossip to announce it. A reviewer confirmed that it is as strict. |
| 3257, 30485, after those fixes | A client drew one random seed per refresh, with backoff, and missed the few live ones for 30 s. | It tries every seed. |

Each product fix has a directed test that fails without it. Seeds 0 to 99,999 pass at c9b6a15. A wipe of the only node that has
joined can still leave an empty group without a quorum (`final-promise-check.md`). The manual gives the repair.

## 100,000 seeds of the second release

At d7d4865, six seeds failed, all in the liveness phase. None had a wrong answer.

| Seeds | Cause | Change |
|---|---|---|
| 45452, 80956 | In the first, a node was lost for good during a forced recovery, which then blocked three trusted disks. The second had the same symptom. | R19: R17 also ends a forced recovery that names no retired node. |
| 43072, 45972, 90715 | A cycle with a fence delay below the operation timeout overtook a write, whose outcome R26 makes unknown. | The check repeats such a write once, if the fence really rose. |
| 3941 | The check's own `replace` lost against an interrupted one, and was rightly refused. | The check accepts exactly that refusal. |

Independent reviews found my first versions of both changed checks too permissive. The change of R19 extends the
undecidable case to a forced recovery that was not needed, if two members stall for the grace period.

## The seeds of release 0.5.0

The 50,000 seeds from 14,000,000 pass on 908061f4. Before that, about 65,000 runs on the builds leading to it found three failures, all in `group recover` after interrupted or concurrent runs. Two were defects of the product,
and one of the simulated operator (`rebuild.md`). The last was among those 50,000, so the range ran again from its start. 26 processes with one thread each ran about twice as many seeds per second as one with 32.
