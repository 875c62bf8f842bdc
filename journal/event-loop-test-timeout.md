# A rare timeout of TestEventLoopsTimeOutAndMoveToTheNextGateway

**Found by** a model that ran the tests at a load average of about 28.

**Cause.** The test waited for a second that had a successful read and a large write. A second is reported 200 ms after its end, with
the operations that were due in it and have ended. A generator that cannot keep its rate sends each operation up to 2 s late, so
every report was empty although the failover had worked. With `--batch-interval 150ms` and more sessions, and again with a longer
backlog and earlier reports, the test timed out while a large write completed in each of its last seconds. The original failure left
no log, so this is the only cause that was reproduced.

It recurred at a load average of 48. Another run, at 55, completed 1,400 to 3,300 operations per second after the failover, and its reports
were empty until that exceeded the rate of 4,000. The test thus asserted the speed of the machine.

**Failed attempt.** Counting operations in the second of their completion removed the timeout, but a model that reviewed it found that the
test then passes with a permanent backlog, so that was undone.

Lowering the rate after the pause until the test passed was rejected by a second review, because it changes the workload under the fault.

A rate that the healthy cluster only just sustained left nothing to drain the backlog with, and two of three runs took 55 s.

**Fix.** Before the pause, the test halves the rate every 8 s, from 4,000 down to 500, until the healthy cluster gives such a second at twice that
rate, at least 4 s after the change. The fault then hits a new run with that rate, which on a busy machine is lower than the original 4,000. The test also requires that all 128 sessions connect to the second gateway. It can still time out if the machine
becomes much busier after the pause.
