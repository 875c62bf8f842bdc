# F190: DBSIZE took twice the timeout

**Found by** a model acting as an independent tester.

**Symptom.** While a group had no quorum, `DBSIZE`, and a new gateway's `INFO`, took 3.8 s with `--timeout 2s`.

**Cause.** A gateway runs one count at a time, and the timeout began only when the previous count had ended.

**Fix.** Behind a count that fails while it waits, a command waits for at most `--timeout`, plus the 100 ms that separate two counts.

**Failed attempt.** The first version applied that limit behind any count. A tester showed that 6 of 15 concurrent `DBSIZE`s then failed
on a healthy cluster, with a round trip of 200 ms and `--timeout 550ms`. The second applied it unless the last count had
succeeded. Another tester showed that a gateway's first `DBSIZE` then failed on such a cluster. Two tests required that, because their
counts never ended. Their replacements fail after the timeout, as a real count does, and check the duration exactly.

**Cost.** None.

**Tests.** `TestF190…`.
