# F81: a copy of a data directory replaced its running original

Found by a model acting as an independent tester.

## Symptom

Nodes started at other addresses on copies of a running cluster's directories. They retired the originals and received their
writes, which were lost when the copies were deleted.

## Cause

Any node that held a member's metadata took a new incarnation at its own address.

## Fix

- An untrusted node whose address is not the member's contacts no peer and takes no incarnation until `replace` or
  `group recover` authorizes it (R20). Both refuse while the original answers.
- A block-level clone has no evidence of R18. Every trusted start therefore asks the member's recorded address for its status,
  and becomes untrusted if another trusted process answers as that member.

- After step 1 of R16, a node at a new address asks again, also through each peer that has answered. A firewall between the
  clone and its original therefore hides nothing.
- If a process at the recorded address accepts any of those requests and does not answer, the node waits. A paused, overloaded
  or replaying original behaves like that, and a host whose volume has moved away does not. `replace` and `group recover` end the
  wait; the authorization that a damaged disk gives itself (F152) does not.
- A clone can announce its address before it finds its original. A recovering member therefore also announces to the recorded
  address, and the original's reply outranks the clone's announcement.

## What stays open

A block-level clone that no peer has seen to be behind replaces an original that is stopped, or that neither the clone nor a peer
reaches. Compare two runs:

1. The volumes of A, B and C move to new addresses, and their old hosts are switched off. The manual promises that they serve
   without a command.
2. Clones of those volumes start at the same new addresses, while the originals are stopped or cut off.

A block-level clone equals its original in every byte that a program can read from the file system, and the originals send
nothing in either run. Every running node thus has the same state and receives the same messages, so the clones serve in run 2.
From then on they are the members, and deleting them is the loss of three disks. The only remedy is a command for every change of
address, which would give up run 1. A device's serial number does not help: it also changes when a volume is migrated, and
containers do not see it.

## Cost

A member that changes its address with an untrusted disk needs `replace`, except in the case of F152. Each start makes one more
connection, and takes 1 s longer if the recorded address neither answers nor refuses; at a new address, 2 s. A moved volume waits
while any program at its old address accepts connections without answering, a proxy included.

## Tests

`TestF81*` in the simulator and in `test/recovery`. `TestF81ClonesOfUnreachableMembersReceiveNoWrite` is the expected failure.
