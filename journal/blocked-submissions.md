# Blocked submissions

With one processor, a commit used a raw `io_submit` while recent submissions had been fast. A submission that blocks
after fast ones, as on a frozen file system, then stopped the node. The test of F63 reproduces that with a full pipe.

| Option | Result |
|---|---|
| Predict from the last three submissions | Wrong for the first blocked one. Removed. |
| Always an accounted system call | Kept. `thread-wakeups.md` measured 15% more node CPU time; it was not measured again. |
| A raw call with `RWF_NOWAIT` | Not built: the wait for a frozen file system is not expected to honor the flag. |
| io_uring | Not built. It could recover that CPU time, but container runtimes refuse it by default. |
