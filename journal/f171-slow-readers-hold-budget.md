# F171: Slow readers held a node's output budget

**Found by:** A model acting as an independent tester.

**Symptom:** While 128 clients overloaded their own link with values of 1 MiB and two members were down, 2% to 6% of the
reads above 64 KiB failed at a gateway on an idle link.

**Cause:** The fix of F95 gave all connections one budget. Slow receivers refilled it as soon as it drained.

**Fix:** Only a receiver that has acknowledged its last large write within 250 ms can use a reserve of 8 MiB. Slow ones
share half of the 32 MiB. The other half lets a new receiver show its speed.

**Failed attempts:** Marking the receivers whose writes were slow did not pass the tester's script. The kernel accepts
megabytes for a slow link too, and each new connection began unmarked. Reserving a part for small replies
starved new clients of large values, which another model acting as a tester found. It also showed that one late write, after
a brief packet loss, left a healthy receiver slow indefinitely, so that now takes two in a row.

**Cost:** Slow receivers get 16 MiB instead of 32, and one that reads nothing for 1 s is disconnected from that use on.
A node can hold 40 MiB. A receiver with two late writes in a row competes with the slow ones until it gets another write.

**Test:** `transport.TestF171SlowReceiversLeaveBudgetForTheOthers`.
