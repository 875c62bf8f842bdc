# F135: a group without a quorum delays other reads

**Found.** From the manual and earlier journal entries. The delay was up to 1.5 s at 300,000 operations per second.

**Cause.** See [gateway throttling](gateway-throttling.md).

**Fix.** Open. Not attempted.

**Cost.** None yet.

**Test.** None; the benchmark of F68 in `test/gateway` measures it.
