# F168: a node that had been paused in its recovery retired its replacement

Found by a model acting as an independent tester. The fixes of F102 and F137 caused it together.

## Symptom

A member with a damaged disk, or the node of a failed `replace`, hung in its first second. `replace` then succeeded with another
node. When the first one resumed, it became the member, and the serving replacement retired. With two members down, the group lost
its quorum.

## Cause

The checks of R20 wait between steps 1 and 2 of R16. Step 2 then took the present time as its counter, and so outranked an
incarnation that step 1 had never seen.

## Fix

- The counter is the clock from before step 1.
- An untrusted disk repeats step 1 if that ended 100 ms ago or more, so a clock that is ahead does not matter either.
- The time between two rounds no longer counts as silence of the peers, which nobody asks meanwhile (R17).

That left a window. A node whose clock was ahead still won if it was paused or cut off after step 1, and before a peer had its
incarnation. No check of its own can close that, because the pause can follow the check. An untrusted disk therefore now reserves its
incarnation at each peer before that peer answers step 1. The peers persist the highest reservation and return it, and the node
repeats the step until its own is the highest. Two recovery quorums share a peer, so a later replacement outranks it.

The simulator's seeds 3004125 and 3009502 then showed a node that was replaced right after its step 1. It waited forever for a peer to
reach it, instead of retiring. It now reads its member register again every 5 s of that wait.

| Rejected | Reason |
|---|---|
| Waiting before step 1 | A replaced node would never learn from its peers that it is retired. |
| The median of the peers' clocks as the counter | Two wrong clocks can decide it. |
| Letting the superseded replacement take a new incarnation | It needs three peers for that, so a group with two members down still loses its quorum. |

## Cost

An untrusted disk makes one more request and commit per peer and round, and usually two rounds. Peers of release 0.3.0 reserve
nothing, so the window remains during an upgrade.

## Tests

`TestF168*` in the simulator, and the mutations `incarnation-not-reserved` and `step-1-not-repeated`.
