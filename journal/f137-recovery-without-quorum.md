# F137: two ways in which three intact members did not serve

Both were known from models' reviews of earlier releases. Both reproduce in tests.

## An abandoned incarnation

C twice stored a new incarnation only at A, and lost its disk. With A down, it then recovered with a lower counter. After D and E
had lost their disks, A returned, and its incarnation made C a third untrusted disk.

The counter of an untrusted incarnation now reaches the clock (R16). The case remains if C's clock has gone back by more than the
time between its recoveries; `group recover` then ends it. The test is `TestF137RecoveredMemberOutranksItsAbandonedIncarnations`
in the simulator.

## A cut link

A and B are dead, and C restarts while it cannot dial D. Clients reach C, D and E, but C found only two trusted disks and did not
serve until the link returned. No answer was wrong.

C cannot do without D: it may hold the only evidence that C's disk was rolled back (R18), and the only copy of what C lost. So E
now forwards the requests of the recovery (`wire.Forward`). It returns D's reply with D's stamp, so R15 and R17 apply unchanged.

- A source tries a forwarder only after a direct request has failed, while the round has no quorum, and if the forwarder reports
  contact with the peer. It keeps that route until a request fails.
- A node forwards only the four requests of a recovery, only for the role `node`, and only to the known addresses of its group.

A cut that drops packets costs 2 s. A forwarded chunk must arrive within 4 s. A forced recovery forwards nothing, and neither does
a node of release 0.3.0. A member that reaches no peer at all still waits.

The tests are `TestF137RestartedMemberServesDespiteOneCutLink` in `test/recovery`, and `TestF137RecoveryReachesPeerThroughAnother`
in the simulator.
