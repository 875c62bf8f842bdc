# Are the tests as strict as at 25c1f7f?

A model that wrote none of these changes compared them with 25c1f7f.

| Change | Verdict | Action |
|---|---|---|
| `pacing_test.go`: the tests of commit turns, and of pauses without a queue, are gone. | Those mechanisms are gone. | None |
| A shared disk need no longer be idle for 10% of the time. It is now busy for 97%. | A store pauses only for a standing queue, by design. | None |
| That test tells the stores how many share the disk. | Loosened: separate `node` processes do not know it. | A second test has the 10 ms limit without it. A sync then takes 2.8 ms instead of 0.9, so such nodes hardly pause. |
| `flush_test.go`: a minimum interval of 1.1 ms instead of 1.8 | The interval is 1.2 ms instead of 2. | None |
| Its idle period is 1 s instead of 40 ms. | Loosened: the lifetime of 20 ms has only moved to another package. | Restored |
| `latency_test.go` has a learning phase. | F64 requires it for a usual latency of 20 ms, but not of 1 ms. | The cases of 1 ms have none again. |
| The test of `status --summary` ignores lines with "slow". | It is newer than 25c1f7f, and F69 requires those rows. | It ignores only such a row. A unit test checks that a healthy node has none. |

With the go-redis setting that 25c1f7f documents, the test of F52 fails in cluster mode. With that release's examples
and binary, two tests of F53 fail, one of them only for lack of a flag. The third passed, because those examples use other
names and it checked only an absence. It now also requires the name to exist after a later report.

## Clock steps in the simulator

One forward step per run, among other faults, exposed the earlier choice of F (the clock minus the minimum age) in 1 of
250 seeds. More forward steps there would fail a correct system: a member that cannot sample between two of them sees
one long step. Three further steps after the faults, 8 s apart, expose it in 37 of 250 seeds; a third of the seeds have
short steps. A first version started its `reclaim` twice as late, mostly after the step, and reached 8 of 120.
