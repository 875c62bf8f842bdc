# F201: one caller's short deadline made a client refuse the others

**Found.** By a model acting as an independent tester. The round trip exceeded 100 ms, and one caller's deadline was
below two of them. About 70% of the other callers' writes then got `ErrOverloaded`, from an idle cluster.

**Cause.** The fix of F95 took every reply after 100 ms for a queue, so each of those timeouts was an overload event.

**Fix.** Such a reply must exceed the round trip without a queue by 100 ms. At most half of the timeout counts as that
round trip, because a new client can measure it during an overload.

**Cost.** On a long route, an overload is noticed only from a queue of 100 ms on.

**Test.** `simulation.TestF201CallsThatAreTooShortForTheRouteRefuseNoOthers`.

**Still open.** Another tester showed the same refusals, without an end, if the route becomes over 100 ms longer while that caller runs. Its
timeouts keep a congestion alive, during which the round trip without a queue is not raised. An attempt let it rise then too, but the
simulator still refused 347 of 398 calls a minute later, for a reason that was not established.
`simulation.TestF201CallsThatAreTooShortForALongerRouteRefuseNoOthers` is expected to fail.

**Later.** The [send window](send-window.md) has replaced these limits. The expected failures of the simulator are ordinary tests now.
