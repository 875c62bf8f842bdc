# F180: an upgrade took the last free inode

Found by a model acting as an independent tester of the fix of F158, which missed this case.

- **Symptom.** On volumes with one free inode, upgraded nodes stayed in recovery.
- **Cause.** The commit marker or a spare file took the inode that the next metadata needs. Their checks counted only bytes.
- **Fix.** On Linux, a volume with fewer than two free inodes counts as full.
- **Cost.** Such a node extends no file either.
- **Test.** `vfs.TestF180LastFreeInodeIsNoFreeSpace`.
