# F163: a void replacement stays in recovery

**Found.** By simulator seed 2010589, the only failure among 12,000. The old node restarted during a `replace`. The
group kept five serving members, but the new node never retired.

**Cause.** The new node had stored a higher incarnation in its metadata, but not its member
register. Since the fix of F102, `Snapshot.derive` then found that it needed a command, but not that it was superseded.

**Fix.** A node whose authorization is void retires, even if its unpublished incarnation is the higher one. The same state
followed when the old node only resumed, and its answer canceled the replacement. That cancellation now discards the unpublished
incarnation.

Retiring every node with an unpublished incarnation was rejected: a member that has lost its directory has one too.

**Cost.** None.

**Test.** `simulation.TestF163VoidReplacementWithUnpublishedIncarnationRetires`.
