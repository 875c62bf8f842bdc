# Mistakes and interruptions in administration

## Seeds of two clusters

A client used whichever seed answered first. Waiting for every seed would let one paused member delay every start. A client
now asks only the seeds that the first directory does not list, at most 32 and for at most 1 s. A list of members costs
nothing. A foreign seed that stays silent for that second goes unnoticed.

## A repeated replace

`replace` took any node with a later incarnation as proof of its earlier run, so a mistyped old address succeeded. Comparing
with the founder's address fails at the second replacement of a member. The node now persists the address that it replaced.

## A group add whose nodes are wiped

The first node to join announces the group. If it is then wiped, the node IDs and therefore the derived group differ, and the
announced group blocks every later command.

| Option | Verdict |
|---|---|
| Announce a group only once it serves | Repairs no directory of 0.1.0, and no group that loses three founders midway. |
| Start the present nodes as trusted founders of the old group | A delayed command could format members that hold data. |
| Prove that no placement names the group, and then force its recovery | Chosen. A forced recovery merges every disk, and the proof needs only the quorums of the other groups. |

Two runs that overlap a wipe can form two groups from the same nodes. The one that can never have a quorum is now removed,
which unblocks the cluster. Its only node must still be wiped by hand, as the error says: a node never changes its group.

## Kubernetes updates

With the controllers of Kubernetes 1.34, the old manifests replaced pod 4 while pods 0 and 1 were unready. A rolling update
ignores the disruption budget, so the manifests now use `OnDelete`, and a script evicts the pods. The same controllers
refused each of its evictions while members were unready, and it then replaced the five pods one at a time.

`minReadySeconds` would not cover `kubectl drain`, and a Service per pod would change every advertised address. Stale DNS is
therefore covered by a delay of the readiness probe, which costs only time: nodes get traffic whether they are ready or not.

## Slow nodes in status

A fixed limit would flag every node for a remote operator, so the limit is 10 ms above the fastest node. On a machine with a
load average near 7, healthy nodes measured 7 to 12 ms and the three delayed by 25 ms measured 31 to 35 ms. Because that
spread is half of the margin, a node that looks slow is measured a second time.
