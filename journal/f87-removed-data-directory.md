# F87: writes into a removed data directory

Found by a model acting as an independent tester.

## Symptom

After `rm -rf` of their data directories, five nodes stayed ready and acknowledged writes. A restart lost all of them.

## Cause

A commit writes through a descriptor that was opened in advance, which stays valid after the file has lost its name. Only the
next rotation used a path. A node whose directory had been replaced also wrote its manifest into the new one, even if that
belonged to another node. The only lock was on the file `lock`, so deleting that file admitted a second node.

## Fix

- Before a batch is acknowledged, `statx` of its segment's path must show the file that was written, at its full size.
- Once a second, and before it replaces the manifest or the metadata, the node checks every file that replay needs in the same
  way. It reads the manifest or the metadata again if its modification time has changed, which detects `cp` over the directory.
- A difference fails the node (R21).
- The node also locks the directory itself. It keeps the file lock, which excludes 0.3.0 and other NFS clients.

## Rejected

| Option | Reason |
|---|---|
| Checking the link count of the descriptor | It misses a renamed directory, a mount over it, and a file with a second link. |
| Failing when `lock` or `reserve` is removed, or on `touch` | No data is lost, and a cleanup job would stop all five members. |

## Cost

One `statx` per commit, one per file and second, and one descriptor. A node whose directory is renamed while it runs fails at
once; it used to fail at its next rotation.

## Tests

`TestF87*` in `internal/storage`, and the mutations `commit-ignores-removed-segment`, `required-files-unchecked` and
`directory-not-locked`.
