# F130: an abandoned or resent SET can replace a newer write

**Found by** a model that reviewed the journal and the manual, which only warned of it.

**Cause of the fixed part.** `--timeout` began when a command was parsed. A `SET` behind blocking commands or a backlog could
therefore run at any later time, even if its client had waited for longer than `--timeout` and kept the connection open.

**Fix.** A write that may have arrived over `--timeout` ago is refused if another connection has written its name since. F77 covers
the delays that the gateway causes in the client's socket. A connection that was queued before the accept loop started now has the
listener's time, in place of 0.

**Cost.** Such a write is refused although its client may still wait.

| Still open | Why the gateway cannot fix it |
|---|---|
| A resent `SET`, or one that a library, proxy or network delays | RESP has no request ID or send time. The bytes and their timing are those of a new `SET`, which P3 requires it to apply. |
| A client gives up within `--timeout` and stays connected. | It sends nothing, like a client that waits. Refusing every write that finds a later one would fail the concurrent writers of a hot name (P7). |
| The newer write is a Create and no close has arrived, or it is a timestamped write with an older timestamp. | Neither stores the time at which it ran. |

Timestamped writes have none of these cases.

**Tests.** `TestF130OverdueWriteOfOpenConnectionReplacesNoNewerWrite`.
`TestF130WriteAbandonedBeforeTimeoutOnOpenConnectionReplacesNoNewerWrite` is expected to fail.
