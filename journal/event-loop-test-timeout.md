# A rare timeout of TestEventLoopsTimeOutAndMoveToTheNextGateway

**Found by** a model that ran the tests at a load average of about 28.

**Cause.** The test waited for a second that had a successful read and a large write. A second is reported 200 ms after its end, with
the operations that were due in it and have ended. A generator that cannot keep its rate sends each operation up to 2 s late, so
every report was empty although the failover had worked. With `--batch-interval 150ms` and more sessions, and again with a longer
backlog and earlier reports, the test timed out while a large write completed in each of its last seconds. The original failure left
no log, so this is the only cause that was reproduced.

**Not changed.** The test still needs a machine that sustains 4,000 operations per second over TLS. Counting operations in the second
of their completion removed the timeout, but a model that reviewed it found that the test then passes with a permanent backlog, so
that was undone. It now ignores the first second after the pause, in which no session can have moved yet.
