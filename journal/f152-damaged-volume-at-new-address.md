# F152: a damaged volume at a new address needed a command

Found by a model acting as an independent tester of the fix of F81, which caused it. A cluster restarted on its volumes at new
addresses, and a member with one flipped bit stayed in recovery.

## Cause

The fix took every untrusted disk for a possible copy.

## Fix

If a trusted disk shows damage at a new address, and its segment headers show that it is the original, the node authorizes itself
to supersede its own incarnation (R20). An answer from the old address still voids that. The cost is one read of each header. A
disk that becomes untrusted in another way, or at another start, still needs `replace` at a new address.

## Test

`TestF152DamagedVolumeRecoversAtNewAddress` in the simulator.
