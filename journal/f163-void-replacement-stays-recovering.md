# F163: a void replacement stays in recovery

**Found.** By simulator seed 2010589, the only failure among 12,000. The old node restarted during a `replace`. The
group kept five serving members, but the new node never retired. It has not been tried on real processes.

**Cause.** By the trace and the code, the new node had stored a higher incarnation in its metadata, but not its member
register. Since the fix of F102, `Snapshot.derive` then finds that it needs a command, but not that it is superseded.

**Fix.** Open. Not attempted.

**Cost.** None yet.

**Test.** `go run ./internal/testing/simulation/simulate --trace --first-seed 2010589`.
