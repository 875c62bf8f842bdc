# F157: a slow member delayed the restart of its group

Found by a model acting as an independent tester of the fix of F93, which caused it.

## Symptom

One stale member at 30 Mbit/s kept four restarted members out of service for 13 to 20 s. 0.3.0 took 2.6 s.

## Cause

A recovery without three serving peers awaits every peer that is transferring, because it may hold the only copy of a write.

- A peer sent every record that differed, so a stale one sent its whole table for nothing.
- A peer counted as transferring until its first failure. That included the round trips after its last record. It also included a
  peer that had sent everything but did not count, such as a rolled-back one, and that wait had no end.

## Fix

- Once three trusted disks have been merged, the listing also has the counter of each name, and a peer omits the records whose
  marks are below it.
- A peer whose table and directory have been merged once is not transferring. The node then has every write that the peer held
  when the node started.

## Rejected

| Option | Reason |
|---|---|
| Awaiting a slow peer only with evidence of damage | A disk with evidence is untrusted, and needs three other disks anyway. The wait exists for a rollback without evidence, which the marker `commit` shares. |
| Awaiting it only while newer records arrive | The one newer record can be in the last range. |
| Listing versions first, and fetching values second | It adds a round trip per chunk under load, and saves little with small values. |

## Cost

A slow peer still delays the restart by its comparison: 24 bytes per record in the ranges that differ, plus its newer records.
That exceeds the grace period with 100,000 differing records at 10 Mbit/s. No fixed bound is safe, because until the comparison
ends, this run equals one in which the restarted disk was rolled back and that peer has the only copy. A peer of release 0.3.0
still sends its older values.

## Tests

`TestF157*` in the simulator and in `internal/node/replication`, and the mutation `stale-peer-sends-older-values`.
`TestF45SlowPeersGetOneMoreGracePeriod` has its original schedule and limit again. On real processes, the four members served after
1.6 s.
`TestF157ComparisonWithSlowMemberEndsWithinTwoGracePeriods` in the simulator is the expected failure of the remaining delay.
