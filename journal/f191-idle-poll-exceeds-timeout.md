# F191: an idle gateway with a short timeout refused prompt writes

**Found by** a model acting as an independent tester.

**Symptom.** With `--timeout 20ms` and no fault, a quarter of the `SET`s that followed another gateway's were refused as delayed.

**Cause.** Since the fix of F130, a write that may have arrived over `--timeout` ago does not replace a later one. An idle gateway
knew only that a command had arrived since its last poll, up to 25 ms earlier.

**Fix.** It polls at least 20 times per `--timeout`, and at most once per millisecond.

**Cost.** More wakeups of an idle gateway whose timeout is below 500 ms.

**Test.** `TestF191IdleTimeUsesLittleOfAShortTimeout`.
