# Weighted rebalancing and the regional workload

With hash tags a shard can hold a whole city, so equal shard counts leave the groups unequal.

## Planning

| Option | Result |
|---|---|
| Repeatedly move a shard from the heaviest group to the lightest | Not built. It stops when a group holds two large regions and neither fits into the difference. |
| Decide the shards in descending weight; each stays if it fits beside the heavier ones | Chosen. A large shard can displace small ones. With 400 regions in 40 groups it moved 107 shards, or 19% of the records, in 4 s, and nothing when repeated. |

The plan for equal counts is recomputed after each step. A property test showed that this livelocks with a concurrent
command that has other weights: it undoes each move before the other has seen it arrive. A weighted plan therefore drops
a shard once its owner register changes, whoever changed it.

## Measuring

Nodes count a range of their table in steps of 64 KiB, which adds nothing to the write path. The request is a flag of
`Transfer`, which an earlier release answers as the inspection of one record. Rates come from the sampler of hot names.

## Reads of other regions

A generator owns few regions, so remote reads within its own records would reach few groups, and flatter the result.
They therefore reach other generators' records. Only their integrity can be checked, because the generator does not know
what the other one has written. The first test of that failed, because each process had its own random payloads.
