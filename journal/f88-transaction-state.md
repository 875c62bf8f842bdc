# F88: the commands of a rejected MULTI ran

**Found by** a model acting as an independent tester.

**Symptom.** After `MULTI` got `OVERLOADED`, its commands were applied one by one.

**Cause.** Only the function that explains an unsupported command changed the transaction state. Every earlier rejection missed it:
the command and input budgets, `NOAUTH`, and the limits on size and argument count. For the same reason, a rejected `EXEC` or
`DISCARD` left the connection refusing commands. Unicode case folding also let `DIſCARD` end a transaction.

**Fix.** `trackTransaction` follows every rejection. The parser keeps the name of a command that it skips, even if the name
arrives after the error.

**Cost.** An `AUTH` after an unauthenticated `MULTI` is refused until `EXEC`, `DISCARD` or `RESET`.

**Tests.** `TestF88OverloadedCommandsDelimitTransaction`, `TestF88OversizedCommandsDelimitTransaction` and
`TestF88OnlyExecOrDiscardEndsUnauthenticatedTransaction`.
