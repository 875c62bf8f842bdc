# F193: `group recover` restored nothing from a retired node of release 0.3.0

Found by a model acting as an independent tester of the fixes of F79 and F151.

## Symptom

A group lost its disks after a cycle. The operator named a retired node that still ran 0.3.0. The command exited with 0, and every
name was absent, although that disk held them.

## Cause

The command checked only the releases of the five members. It then sent the sweep to the retired node, which freed its values.

## Fix

The check covers every source, and precedes the exchange of directories. Upgrade a retired node before it starts: with 0.3.0, any
node or command that passes it the sweep makes it free those values.

## Test

`TestF193ForcedRecoveryRefusesRetiredNodeOfOlderRelease` in `internal/admin`.
