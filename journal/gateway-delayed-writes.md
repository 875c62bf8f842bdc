# Delayed writes at a gateway (R24)

## Problem

A gateway that resumed from a pause applied the `SET`s that had waited for it, over newer values. Release 0.1.0 looked
only for a FIN. That misses a client that keeps its connection open (F24) and a FIN behind unsent data (F25), and it
refuses an honest half-close (F35). The three tests in `test/gateway` fail against 0.1.0 in these ways.

## Detecting a pause

A heartbeat records the monotonic time every 25 ms, and a gap of over 200 ms is a pause. The heartbeat alone is not
enough, because any goroutine may run first on resumption. Each turn of a connection, and each write just before it gets
its tag, therefore makes the same check. A handler for SIGCONT was rejected: it sees neither a frozen cgroup nor CPU
starvation.

## Deciding which input was held back

Commands that were already parsed carry the pause count of their batch. The hard part is the client's send buffer, whose
bytes reach the machine only after the pause. Only the last option was built; the others were rejected by reasoning.

| The held-back input ends | Flaw |
|---|---|
| At the first empty read | If the window had closed, the remainder arrives one round trip later (F25). |
| By the kernel's receive timestamps | Bytes from the send buffer have new timestamps. |
| After 250 ms without input | An ingest client that sends continuously never recovers. |
| A fixed time after the pause | It refuses new writes on idle connections, and is too short if the gateway is slow to catch up. |
| By closing the connection | Most clients then resend everything, as new writes. |
| **At the first empty read if under 16 KiB had arrived. Otherwise when the waits for the sender add up to 250 ms and 64 round trips, or after 64 MiB.** | A connection that had filled its socket gets some needless refusals. |

In the F25 test, a client that retries every millisecond succeeded 237 ms after it had checked the values. In the F24 test,
the first write after the refusals succeeds.

## The wrong guess: invocation time is the time of the read

With that choice, the existing `TestPausedGatewayDropsWriteOfClientThatFailedOver` read 2 in place of 3. Its pause lasts
a few milliseconds, so it is no pause by R24, and the newer write has a counter below the time of the read. Release 0.1.0
passed only because it refused every write behind a FIN. The invocation time is now the kernel's receive timestamp
(`SO_TIMESTAMP`), which `recvmsg` returns with the data at no further system call. `TCP_INFO` has the time of the last
data only in ticks of 1 to 4 ms, which is too coarse. macOS has no such timestamp for TCP, and uses the time of the read.

A long pipeline can have one timestamp for several batches. Its third write of a name would then find the counter of its
second above its own invocation time, so the time increases by at least 1 us per batch.

## Pipelines of timestamped writes

The reply to `QUOREG.SETAT` depends on the stored version, so the final state of a queue does not give its replies. One
operation per command costs one sync each, which `gateway-pipelines.md` measured at 7 to 9 times the latency for `SET`.
Submitting the first and the last together is wrong: the last can supersede the first. The first now runs alone. If it
is stored, its query is valid for every command that was queued when it was submitted, and one more operation stores the
highest version. A queue of versions that are all superseded still takes one round for each.
