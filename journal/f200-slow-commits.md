# F200: `check-stop` counted a member whose every commit took over 2 s

**Found.** By a model acting as an independent tester. With two disks at 3.2 s for each commit, `check-stop` approved a third stop in
8 or 9 of 12 calls. Every write then failed.

**Cause.** The fix of F103 reported only the current commit, and so nothing during the first 2 s of each.

**Fix.** The report lasts until a commit ends in time. An idle store that is reported writes its commit marker twice, which equals
the syncs of a commit, until that is fast again.

A second tester showed the same failure with commits of 1.5 s, because a write waits for the current commit and then for its own.
Two commits now count together unless the store was idle between them. The whole wait of a request would also count overload as
a disk fault.

**Rejected.** Ending the report after some idle seconds. A slow disk with rare writes would count again, and a node that was only
paused during a commit would stay unready for that time.

**Cost.** A node with such a disk is unready throughout, and a commit can wait for one probe.

**Tests.** `storage.TestF200*`.
