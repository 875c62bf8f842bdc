# F157: a slow member delays the restart of its group

**Found.** By a model acting as an independent tester. One stale member at 30 Mbit/s kept four restarted members out of
service for 13 to 20 s. 0.3.0 took 2.6 s.

**Cause.** Since the fix of F93, a recovery without three serving peers awaits every peer that is transferring.

**Fix.** Open. That peer may hold the only copy of an acknowledged write, which nobody knows before its transfer ends,
so the wait stays. It would be shorter if the peer sent only records that are newer than the receiver's.

**Cost.** None yet.

**Test.** `simulation.TestF157SlowPeersDelayARestartByOneMoreGracePeriod`.
