# Distance and bytes across zones

## Problem

Members were ranked only by health, and then by the group's ID. With members 1, 1, 30, 80 and 80 ms away, three of five placements asked a distant one. From five
groups on, a small query went to all five, which hid that, but three of them returned the value. `--zone` only chose among the three that were asked anyway.

## Design

The healthy members are sorted by the round trip that the coordinator already measured for its diagnoses. All those within a tolerance of the nearest *quorum* count
as equal, so a cluster in one region keeps the order on which its coordinators agree. Measuring from the fastest *member*, as narrow queries did, fails with a local
zone: every other host is then distant, and the query goes to all five. A near member in the own zone comes first, and is the only source of values.

Health comes before distance. The reverse would keep asking a near member that stalls, whenever the others are a few milliseconds further away.

## Results

Real processes behind a proxy per zone, one run each. Latencies are medians in ms for the five rotations of the distances.

| | Before | After |
|---|---|---|
| Reads, one group | 97, 46, 98, 98, 34 | 34, 34, 47, 34, 34 |
| Writes, one group | 142, 82, 144, 146, 68 | 67, 68, 88, 68, 69 |
| Reads, five groups | 32 | 32 |
| Bytes across zones per read of 1,000 bytes, five groups | 2,249 | 260 |

The 46 and 47 ms have another cause, and appeared in one of five clients. I attribute them to the flush policy: one reply 3 ms faster than the rest sets the baseline, the
others then look like a standing queue, and a client with few operations multiplies that by 8. The tolerance now grows with the baseline. A unit test shows that mechanism,
but the real runs were too few to confirm that it was the cause.

A value still crosses zones more than once when a read overlaps a write: its second query asks all five for the value, and a write-back sends it to all five. Each member's probe
every 2 s also returns small values.

## A collapse during pauses

The first fleet runs (`fleet-packets.md`) showed a related flaw. With two zones paused, a narrow query needs all three remaining hosts to be prompt. When one was late, the
query fell back to three sources of values, which tripled the bytes of hosts that were already late. A query now has only as many sources as make any quorum of the healthy
members include one: three of five, two of four, and one of three. A paused host also no longer counts among the nearest three.

| 200 nodes on ten machines, 2 of 5 paused | Reads, p50 / p99 | Writes |
|---|---|---|
| Before, three runs | 9.9 / 138, 205 / 820, 46 / 290 | 30 / 114, 112 / 370, 90 / 250 |
| After, two runs | 9.6 / 32, 9.2 / 32 | 32 / 62, 28 / 81 |
