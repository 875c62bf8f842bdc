# F90: a replaced example dispatcher sent two cars

**Found.** By a model acting as an independent tester. A dispatcher gave up on an assignment in a paused gateway. Its
replacement gave the trip to another driver, and then the first write took effect.

**Cause.** The replacement could not know of a write in transit. The manual's rule, to wait for the driver's acceptance,
let both drivers accept.

**Fix.** A dispatcher stores each assignment in an intent register before it sends it. A replacement finishes the intent
that it reads, and overwrites the register with a later timestamp, which supersedes an intent in transit. Retrying
without a limit was rejected, because it does not cover a crash.

**Cost.** One more write per trip. A dispatcher's user needs the right to `driver/*/intent`. The replacement's clock
must be past its predecessor's last timestamp.

**Test.** `clients.TestF90ReplacementOfADispatcherSendsNoSecondCar` delays either write, in both languages.

**Independent check.** A second model showed that a finished intent restored an assignment that had been deleted. The
dispatchers now clear it after each assignment, which makes three writes per trip.
