# F138: two unexplained stalls

**Found.** From the manual and earlier journal entries. Reads once stalled for 2 s during `replace --host`, and scans
took 30 s under continuous reclamation.

## Slow scans

**Cause.** Each run of shards with equal thresholds costs a scan one round trip. A cycle with few tombstones raises only
their shards. The runs that one cycle added were bounded, but their sum over many cycles was not.

**Fix.** A cycle raises all shards of its group if they would otherwise have over 64 boundaries between different thresholds.

**Cost.** Such a cycle marks every value of the group, about once per 32 shards that cycles have swept singly.

**Remainder.** A model that read the fix noticed that it counted only the shards whose floor is below the new threshold. With a
backfill of ever older DeleteAts, that left out all earlier boundaries, so their number had no bound. It now counts all shards.

**Tests.** `reclamation.TestF138*`.

## Stalled reads

Open, and the cause is unknown. `cli.TestF138ReadsDoNotStallDuringHostReplacement` replaces a stopped, a killed and a paused host under
reads, and fails if one takes over 1 s. It runs with the known issues, but has never failed: it passed 200 times each with 0.3.0 and with 5361f28,
twelve at a time on 32 cores. Two suspects were ruled out:

- A directory sync through a paused relay did block for 2 s (F173), but no read waits for a sync after a replacement. In a scripted network
  with that fix reverted, one host with new incarnations and all other relays paused during the syncs, every Get and Put ended within 20 ms.
- A forwarded route is kept until it fails, but only a recovering member has one, and reads do not wait for that member. This is from the code.
