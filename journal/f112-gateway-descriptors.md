# F112: clients took the gateway's descriptors for nodes

**Found by** a model acting as an independent tester.

**Symptom.** At its limit of open files, a gateway stayed unavailable after a rolling restart of the nodes.

**Cause.** Waiting clients took each descriptor that a stopped node freed.

**Fix.** The connection limit leaves 8,192 descriptors, or half of all if that is less. It is computed at each accept, because
`prlimit` can change it. The nodes' test of the accepted descriptor's number was rejected: the gateway duplicates each descriptor,
so the duplicates would fill the reserve.

**Cost.** Below 58,192 descriptors, a gateway accepts fewer than the default 50,000 connections. The refusal says why.

**Test.** `TestF112ClientsLeaveDescriptorsForNodes`.
