# F135: a group without a quorum delays other reads (open)

**Found.** From the manual and earlier journal entries. The delay was up to 1.5 s at 300,000 operations per second.

**Repetition.** `BenchmarkF68` with 128 connections, on 2 cores at a load average of 13, had a p99 of 24 ms before the outage, 931 ms
until the first timeout and 1,092 ms after it. An idle second gateway had at most 22 ms. In three further runs the machine was
saturated before the outage, and a fourth printed no result.

**Cause.** See [gateway throttling](gateway-throttling.md). Nothing is throttled before its first timeout, so waiting commands grow the
heap, and from 300,000 names on they hold the memory that large commands need.

**Fix.** Open. The gateway reserves memory before it knows the group of a name, and cannot take it back without failing a command that
P3 lets succeed if the quorum returns.

**Attempt.** A command that waited for memory read one name of each of its groups, and could use a further eighth of the budget if
all answered. The test below then passed. The change is not included, because no time was left for an independent test. It would not
have changed the delays that the heap and the smaller batches cause.

**Test.** `TestF135ReadsOfFailedGroupDoNotDelayOtherReads` is expected to fail. It shows the wait for memory, 5 s of a timeout of 6 s.
