# F175: scans of a failed group blocked the scans of healthy ones

**Found by** a model acting as an independent tester.

**Symptom.** While 60 connections scanned a hash tag of a group without a quorum, a `SCAN` of a healthy tag got `OVERLOADED`.

**Cause.** Since the fix of F104, a scan holds one of 16 reservations while it waits for a quorum.

**Fix.** Only 8 reservations are given at once. A further scan first reads one name from the groups at its cursor, which needs no
memory, and then waits for one of the other 8. Its page ends before any other group. A limit per group was rejected, because several
failed groups would fill the budget, and a cluster of one group could use only a part of it.

**Failed attempt.** The first probe was a chunk of one hash. A tester showed that 1,000 of them filled the queue for chunks, so that
almost no scan succeeded. Reads of one name share their requests.

**Cost.** Beyond 8 concurrent scans, a page takes one more round trip, and can be shorter.

**Tests.** `TestF175ScansOfFailedGroupDoNotDelayOtherScans` and `coordinator.TestF175ScanProbesShareTheirRequests`.
