# F98: A stale DNS record misdirected connections forever

**Found by:** A model acting as an independent tester.

**Symptom:** Pods that restarted on each other's IP addresses stayed unreachable, and an empty pod joined as another
member.

**Cause:** A refusal counted as a healthy reply, so the name was never resolved again. A heartbeat invited whichever
empty node answered.

**Fix:** A connection that gets such refusals is replaced after 1 s. A member invites an empty node only if that
advertises the address of the member, and binds the invitation to its start ID.

**Cost:** One dial per second and connection while an address is misdirected, and one per 15 s while its member does not
serve.

**Tests:** `rpc.TestF98AddressIsResolvedAgainWhileItReachesAnotherNode` and
`simulation.TestF98EmptyNodeBehindAStaleAddressIsNotInvited`.
