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

**Fix.** The test first requires, at the full rate, that all 128 sessions have connected to the second gateway, which it did not check before.
It then waits for the same second as before, so a permanent backlog still fails it. Meanwhile it halves the rate every 8 s, down to 500.
