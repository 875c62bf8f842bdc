# F135: a group without a quorum delays other reads (partly open)

**Found.** From the manual and earlier journal entries. The delay was up to 1.5 s at 300,000 operations per second.

**Repetition.** `BenchmarkF68` with 128 connections, on 2 cores at a load average of 13, had a p99 of 24 ms before the outage, 931 ms
until the first timeout and 1,092 ms after it. An idle second gateway had at most 22 ms. In three further runs the machine was
saturated before the outage, and a fourth printed no result.

**Cause.** See [gateway throttling](gateway-throttling.md). Nothing is throttled before its first timeout, so waiting commands grow the
heap, and from 300,000 names on they held the memory that large commands need. The gateway cannot take that back without failing a
command that P3 lets succeed if the quorum returns.

**Fix of the wait for memory.** Above five eighths of the budget, a large command first reads one name of each of its groups. It may
use the sixth eighth only if all answer. With 60 connections that each kept reading 9,000 names of a failed group, a healthy `MGET`
took up to 2.3 s before and 0.45 s after, in one run each at a load average of 27.

| First version | Flaw that its review found |
|---|---|
| Probed commands got a seventh eighth. | In a healthy overload, that halved the memory that is reserved for small requests. |
| A probe that found no memory was never repeated. | Its command waited for the whole timeout. |
| A connection whose wait had expired was refused without a probe. | It lost every large command while others used the probed memory. |

A model acting as an independent tester found two flaws in the second version. A probe that a full queue had refused was not repeated, so
a write waited 11.5 s for another group's outage. An expired wait was restarted for each pipelined command, so six of them took six
timeouts. A failed probe is now repeated every 50 ms, and after an expired wait a command waits only for one attempt. The tester then
showed that such a wait also refused a command that arrived seconds later. It now applies only to input that was read before it expired.

**Small commands.** They need no probe, so 45 names on each of about 1,100 further connections used up the memory of the probed ones. Their last
quarter is now a separate budget, and they never take the sixth eighth without a probe. If their own quarter is full too, they probe as well.

**Still open.** Probes use that eighth, as do commands whose group fails just after their probe or only stalls its disks. The delays that the heap
and the smaller batches cause remain. [Leases](gateway-fairness.md) of stalled commands hold their user's bulk lane for the first 100 ms.

**Cost.** From about 240,000 names in progress, a large command takes one more round trip, and its probe counts as `EXISTS` operations in
the metrics. Pipelined large commands for a failed group then wait for `--timeout` each, as they do when they get memory.

**Tests.** `TestF135…` in `test/gateway` and `internal/gateway`.
