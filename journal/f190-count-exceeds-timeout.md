# F190: DBSIZE took twice the timeout

**Found by** a model acting as an independent tester.

**Symptom.** While a group had no quorum, `DBSIZE`, and a new gateway's `INFO`, took 3.8 s with `--timeout 2s`.

**Cause.** A gateway runs one count at a time, and the timeout began only when the previous count had ended.

**Fix.** A command waits for at most `--timeout`, plus the 100 ms that separate two counts.

**Cost.** If a count takes over half of the timeout, a command behind it can fail where it used to succeed late.

**Test.** `TestF190CountBehindAnotherEndsAtItsOwnTimeout`.
