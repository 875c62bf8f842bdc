# F164: a repeated `replace --host` omits a silent new member

**Found.** By a model acting as an independent tester. One new node hung in its transfer. The repeated command exited
with 0 and said that every new node served.

**Cause.** The command asks each new node which host it has replaced, and left out a member whose node did not answer.

**Fix.** After the replacements, it waits until every member at the new host's addresses has served.

**Cost.** It also exits with 3 if an earlier member of the new host is down.

**Test.** `cli.TestF164RepeatedReplaceHostFailsWhileANewMemberIsSilent`.
