# A rare failure of TestF30NodesOfAnotherClusterAreRefused

**Found.** By CI, with the race detector.

**Cause.** The test gave its empty node the address of the other cluster's stopped member, whose peers sometimes invited
it first.

**Fix.** The empty node gets an address of its own, so the seeds now really include a stopped node.

**Cost.** None.

**Test.** That test.
