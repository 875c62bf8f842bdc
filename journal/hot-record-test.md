# The hot-record test fails on a starved machine

**Found by:** A model that ran `TestHotRecordAndSlowGroupCauseNoRefusal` on a loaded machine, where it failed once with a
refusal of R24.

**Cause:** A gateway that does not run for 200 ms refuses the writes that this delayed, as R24 requires, and the test
accepts no refusal. The log of the first failure was not kept, so this is the only cause that could be reproduced. The
test passed 12 of 12 runs at a load average of 15. With both gateways stopped after every 100 ms, it failed 0 of 3 runs
for stops of 50 ms, 1 of 3 for 100 ms, and all 3 for 250 ms. The refusals that were read named a pause, which the
gateway had logged. A stop counts together with the following wait for a processor.

**Fix:** None. The product behaves as documented. Repeating a run after a pause was reverted, because a test must not be
rerun until it passes. Tolerating a refusal would hide a pause that the gateway causes or imagines. CI therefore runs this test
alone, where no other package's cluster takes the processors. A machine that stalls for 200 ms by itself still fails it.
