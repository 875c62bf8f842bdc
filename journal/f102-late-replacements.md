# F102: failed replacements and replaced nodes took over members

Found by two models acting as independent testers.

## Symptom

Three `replace` commands failed behind a firewall, and the old nodes returned. When the firewall opened, the three empty nodes
retired them together, which left no quorum. Separately, a replaced node that returned with the same `--advertise` superseded its
replacement every second.

## Cause

The authorization of `replace` had no end. A superseded node took the equality of addresses for proof that it was the member.

## Fix

- `replace` names the incarnation that the node may supersede. A higher one voids the authorization, durably, because the
  directory is durable. So does an answer from the old node directly before step 2 of R16.
- The command tries once more if its node retires, because a stopped member may have left an incarnation at a minority.
- Without an authorization, an untrusted node takes an incarnation only after a peer has reached it, and if no other process
  answers at its address.

Retiring a node that another node ID has superseded was rejected: an old disk that is restored at the member's real address has
to recover by itself. The replaced node stays `recovering` instead, and logs why.

The old node may resume without a restart while a firewall separates it from the new one. The new node therefore also asks it
through each peer that has answered step 1. The authorization thus takes effect only while the old node answers none of them and
the group has a quorum without it, which is the condition under which a repeated `replace` succeeds. Peers of release 0.3.0 do not
forward the question.

## Cost

A node with a damaged disk waits for a peer's heartbeat. `replace` takes 1 s longer if the old address is silent.

## Tests

`TestF102*` in the simulator, and the mutation `replacement-covers-restart`. `TestReplacementLearnsOfConcurrentReplacements`
required a pending replacement to supersede a node that answers again. It now also cuts that link, and asserts the same.
It also drops the forwarded requests, with which the replacement would need no new address of a peer.
