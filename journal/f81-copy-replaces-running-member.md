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

Asking alone was rejected, because a paused original does not answer.

## What stays open

A block-level clone that no peer has seen to be behind replaces an original that does not answer it within 1 s. No fix is
possible while a volume may restart at a new address without a command: the two runs are identical to every node that answers.

## Cost

A member that changes its address with an untrusted disk needs `replace`, except in the case of F152. Each start makes one more
connection, and takes 1 s longer if the recorded address neither answers nor refuses.

## Tests

`TestF81*` in the simulator.
