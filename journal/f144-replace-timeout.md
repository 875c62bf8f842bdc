# F144: `replace` ignored `--timeout` while clients wrote

Found by a model acting as an independent tester. With a stuck transfer, `replace --timeout 5s` still ran after 25 s.

## Cause

The command took every committed record for progress, and a recovering node commits the stores of clients.

## Fix

The status has a counter of the commits from peers, and of the compaction of a damaged disk. The received bytes were rejected,
because a stuck transfer receives its summary repeatedly. Nodes of release 0.3.0 are still judged by their commits.

## Test

`TestF144ReplaceTimesOutWhileClientsWrite` in the simulator.
