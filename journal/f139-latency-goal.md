# F139: p99 exceeds 20 ms on 200 nodes

**Found.** From the manual and earlier journal entries. [Performance](../docs/performance.md) has the figures.

**Cause.** See [store phase](store-phase.md). The fix of F93 adds a sync to each commit.

**Fix.** Open. Not attempted.

**Cost.** None yet.

**Test.** `quoreg bench acceptance`.
