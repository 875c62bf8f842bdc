# F169: a connection could not authenticate after a MULTI

**Found by** a model acting as an independent tester.

**Symptom.** After `MULTI` had got `NOAUTH`, `AUTH` and `HELLO` were refused until `DISCARD`.

**Cause.** Since the fix of F88, any refused `MULTI` starts a refused transaction, in which only `QUIT` and `RESET` ran.

**Fix.** An unauthenticated connection runs `AUTH` and `HELLO` there too. The transaction continues, so none of its other commands runs.

**Cost.** None.

**Tests.** `TestF169ConnectionAuthenticatesAfterUnauthenticatedMulti`. `TestF88OnlyExecOrDiscardEndsUnauthenticatedTransaction` now
expects the refusal of the `SET` that follows the `AUTH`.
