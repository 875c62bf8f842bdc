# F184: a DEL that was refused for one name replied that it had deleted none

**Found by** a model acting as an independent tester.

**Symptom.** R24 refused `a` of `DEL a b`. The reply was `UNAVAILABLE`, which promises no effect, but `b` was deleted.

**Cause.** Since the fix of F77, the error of that refusal contained its own code, and such a code takes precedence over
`UNKNOWNOUTCOME`.

**Fix.** It is an ordinary error, whose code `appendError` selects. The other errors with their own code precede every access.

**Cost.** None.

**Test.** `TestF184DeleteThatIsRefusedForOneNameHasAnUnknownOutcome`.
