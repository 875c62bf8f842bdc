# F199: bursts stayed refused after an overload

**Found.** By a model acting as an independent tester. A client sent 1,000 writes once per second. After 9 s of late
replies, its bursts stored 1, 2, 4, 8 and so on, for 10 s. Release 0.3.0 refused none.

**Cause.** The fix of F95 doubles its limit with each completed round trip. A client that sends in bursts has only one
round trip per burst.

**Fix.** A prompt call raises the limit by what its rate completes in an eighth of the timeout. The script then had
refusals for 4 to 5 s at a load average of 35. This only narrows the bug: the first bursts are still refused, and those
of calls that need over a sixteenth of the timeout recover as slowly as before. Holding the excess calls until the limit
has risen would fix that, and was not built. Lifting the limit once the queue is empty was rejected, because bursts that
do overload a group would then never be limited.

**Cost.** The load returns faster after an overload, so the queue can briefly be longer.

**Test.** `simulation.TestF199BurstsSoonPassTheLimitOfAnEndedCongestion`. `TestF199FirstBurstAfterACongestionIsAdmitted`
is the expected failure.

**Later.** The [send window](send-window.md) has replaced these limits. The expected failures of the simulator are ordinary tests now.
The first burst is admitted once the last slow sync has ended; see the [review](test-strictness-review.md).
