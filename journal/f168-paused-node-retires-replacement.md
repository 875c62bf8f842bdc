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

Waiting before step 1 was rejected: a replaced node would then never learn from its peers that it is retired.

## Cost

One more round of probes in most recoveries of an untrusted disk. A node whose clock is ahead of its replacement's can still win if
it is paused within the milliseconds of step 1 or 2. The replacement then retires, and no answer is wrong.

## Tests

`TestF168*` in the simulator, and the mutation `step-1-not-repeated`.
