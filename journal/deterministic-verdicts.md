# Verdicts that do not depend on chance

## Problem

CI failed once because the mutant `combined-reply-unchecked` hung for 10 minutes. It panicked in one subtest while it held a mutex, which stopped the clock of the
`synctest` bubble, so a deferred sleep never ended. `-failfast` usually hid that subtest, because map order ran another one first.

## Options

| Option | Result |
|---|---|
| Narrow each mutation to one subtest when it fails | Done twice before. It finds a case only after a failure. |
| Run every selected test, and count a panic or a timeout as an error | Chosen. The order no longer matters, and a subtest that hangs does so in the first run. |

178 mutants then ran six times each, five of those with 12 jobs on 4 cores. All 1,068 runs printed the expected text, and none panicked. The number of failures varied only for
`gateway-merges-final-delete` (856 to 960 messages) and `move-ignores-draining` (4 or 5 of 5 subtests), so those two are caught with a high probability, not with certainty.

## The gateway's limit of 200 ms

R24 refuses any write of a closed client after 200 ms. One slow sync therefore fails a test that expects success, and hides a mutant from a test that expects a refusal.
The gateway reads the system clock and the kernel's timestamps, so a simulated clock would not test it. Six tests now measure each trial, and repeat one that exceeded
the limit, whatever its replies were. Other tests of plain writes still fail if the gateway does not run for 200 ms.

## A torn entry that depended on the scheduler

`log-torn-entry-is-evidence` survived one of three runs of CI before release 0.5.0. Its test loses power at every file operation, but whether that tears an entry behind its header depends on a random draw, and presumably on the order
of the goroutines before it. That test is unchanged. The mutation now has its own, which loses power at the marker's write and then corrupts the entry. It passed 500 runs, and caught the mutation in 500.
