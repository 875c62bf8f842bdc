# F109: Backoff outlasted an outage

**Found by:** A model acting as an independent tester.

**Symptom:** A waiting operation failed seconds after its quorum had returned. Operations failed when a partition moved
to two other members.

**Cause:** Retries backed off to 10 s, and a pending dial depended on the kernel's doubling SYN interval.

**Fix:** Retries back off to 400 ms, which is cheap now that they resend nothing to a live member. A further attempt
accompanies a pending dial every 500 ms.

**Cost:** More dials and directory refreshes during a long outage, and a second descriptor per pending dial.

**Tests:** `simulation.TestF109WaitingOperationEndsSoonAfterItsQuorumReturns` and
`transport.TestF109DialDoesNotWaitForAPendingAttempt`.

**Regression.** The second attempt of each dial doubled the descriptors of 3,000 clients on a saturated machine, and
`faults.TestF12RestartedNodeHasOneConnectionPerClient` ran out of them. A process now has at most 256 such attempts
(`transport.TestF109AdditionalDialAttemptsAreBounded`).

**Second regression.** That test still reached the limit of 20,000 descriptors at a load average of 48, and then failed. A client whose seed
had not answered for 2 s also synced with the members (F114), on a second connection to each, and it sent the seed another sync every 200 to
400 ms. It now uses its existing connections, and has one sync at a time on each
(`simulation.TestF109SlowSeedCausesNoFurtherConnectionsOrSyncs`).
