# F132: three old disks form a second quorum

The manual warned of this, and a model that reviewed it listed it as a bug. It stays open.

## Symptom

Three members stop, and `group recover --empty-nodes` replaces them. They later start on their old disks and reach only each
other. A client that knows only their addresses reads old values, and its writes are lost when they retire.

## Why no fix is possible

Compare two runs. In both, A, B and C stop, start again on intact disks, and get no answer from any other node.

1. D and E have lost power. By P3, A, B and C must serve.
2. D, E and three new nodes have been recovered, and are stopped or cut off. By P2, A, B and C must not serve.

The command cannot reach the stopped disks, so A, B, C and their client have the same state and receive the same messages in both
runs. Any rule fails one of them.

| Option | Why it fails |
|---|---|
| Refusing to serve after a long stop | Run 1 can last as long, and run 2 takes seconds. |
| Awaiting a fourth member or another group | Run 1 has none. |
| An epoch that the recovery raises | It reaches only the nodes that answer. Incarnations already retire the old nodes at their first contact with one. |
| Removing `--empty-nodes` | Empty nodes at the old addresses leave the old disks just as able to start elsewhere. |

## Test

`TestF132OldDisksFormNoSecondQuorum` in `test/knownissues` shows the stale read.
