# F210: Ctrl-C was reported as a lost quorum

**Found.** By a model acting as an independent tester. An interrupted `group add` in a healthy cluster printed
"unavailable: no quorum of group" first.

**Cause.** A canceled wait returns the same error as one that has timed out, followed by the cause.

**Fix.** The message of a command that a signal has canceled begins with "interrupted by a signal". Exit codes are
unchanged, because scripts may test them.

**Cost.** None.

**Test.** `cli.TestF210InterruptedCommandNamesTheSignalAsItsCause`.
