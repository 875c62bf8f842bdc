# F159: a long pipeline is refused names that others write

**Found.** By a model acting as an independent tester. `valkey-cli --pipe` had 2,200 of 6,000 SETs refused while another
client wrote the same names.

**Cause.** Since the fix of F77, a backlog of over 4 MiB counts as a possible close, from its start until it ends.

**Fix.** Open. The fix of F77 stays, because it prevents lost writes. The start of a backlog could advance after each 64
MiB.

**Cost.** None yet.

**Test.** `knownissues.TestF77OpenConnectionWithBacklogOverwritesEarlierWrite`.
