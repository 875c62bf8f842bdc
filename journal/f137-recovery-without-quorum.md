# F137: two ways in which three intact members did not serve

Both were known from models' reviews of earlier releases. Both reproduce in tests.

## An abandoned incarnation (fixed)

C twice stored a new incarnation only at A, and lost its disk. With A down, it then recovered with a lower counter. After D and E
had lost their disks, A returned, and its incarnation made C a third untrusted disk.

The counter of an untrusted incarnation now reaches the clock (R16). The case remains if C's clock has gone back by more than the
time between its recoveries; `group recover` then ends it. The test is `TestF137RecoveredMemberOutranksItsAbandonedIncarnations`
in the simulator.

## A cut link (open)

A and B are dead, and C restarts while it cannot dial D. Clients reach C, D and E, but C finds only two trusted disks and does not
serve until the link returns. No answer is wrong.

C cannot do without D: it may hold the only evidence that C's disk was rolled back (R18), and the only copy of what C lost.
A fix has to forward the requests of recovery through E. That was not built. `TestF137RestartedMemberServesDespiteOneCutLink` in
`test/knownissues` shows the failure.
