# F121: wrong health checks of a host

**Found.** By a model acting as an independent tester. With `nodes --listen :PORT`, /readyz stayed 503. /livez failed
after one long and two short runs of a child.

**Cause.** The supervisor dialed the listen address, whose empty host does not resolve. It also counted every exit as a
failed start.

**Fix.** It dials loopback for an empty host, and counts only an exit within 10 s of the start.

**Cost.** None.

**Test.** `supervisor.TestF121SupervisorReachesANodeWhoseListenAddressHasNoHost`,
`cli.TestF121EndOfALongRunIsNoFailedStart`.
