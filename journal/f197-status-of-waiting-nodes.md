# F197: `status` did not show why a node was waiting

A model acting as an independent tester reported three leads, which were then run on real processes.

| Lead | Result |
|---|---|
| `status` omits a node that awaits `replace`. | Confirmed for the copy of a running member, even among the seeds: `status` listed each node ID once. It now lists each process. Such a node contacts no peer (R20), so it must be a seed. |
| `--advertise` is spelled differently from the member's address. | An intact disk takes the new spelling. An empty node stays uninitialized, because it cannot be told from a node behind a stale host name (F98). `status` now says so, and names both remedies. |
| A node with corrupt `metadata` at a new address needs `replace`. | Confirmed, and `replace` succeeds. That file holds the node's identity and the cluster secret, so nothing else can authorize it (R20). |

## Tests

`TestF197*` in the simulator.
