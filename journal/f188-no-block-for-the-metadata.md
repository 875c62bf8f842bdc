# F188: a directory of 0.3.0 stayed in recovery on a full volume

**Found.** As a lead of a model acting as an independent tester, and then reproduced with the script of F158. Nodes of
0.3.0 had used up `reserve`, and another program had taken the remaining blocks. After the upgrade all five stayed in
recovery. With `reserve` or one free block they started, and stopped committing after their prepared segments.

**Cause.** The fix of [F106](f106-full-volume.md) replaces the metadata and the manifest in the blocks of their temporary
files. Such a directory has none, and `manifest.tmp` was first needed at a rotation, long after `reserve` had been given up.

**Fix.** On a nearly full volume, `Open` allocates both files. It takes the blocks from `reserve`, or else from the end
of a recyclable file or of the last empty segment. Truncating a listed segment would be damage, so it punches a hole
there, writes a manifest without that segment, and only then truncates it. Every intermediate state replays as intact.

A tester killed that start after the hole was punched. The next one spent the freed blocks and left the hole in a listed
segment, so it now repeats the whole procedure unless twice those blocks are free.

**Rejected.** Overwriting the manifest or the metadata in place: a torn write would make the disk untrusted.

**Limits.** It needs a file system that can punch holes, unless a recyclable file exists, and one free inode. A damaged
directory is not changed. A program that takes the freed blocks within that start makes it wait or exit.

**Cost.** One file is about 16 KiB shorter. A seccomp filter must allow `ftruncate`.

**Tests.** `storage.TestF188*`.
