# F104: memory and CPU time outside the gateway's budgets

**Found by** a model acting as an independent tester.

**Symptom.** About 1,000 connections got a gateway of 2.5 GiB killed. One `CONFIG GET` stalled all connections for seconds.

| Cause | Fix |
|---|---|
| While it skipped a command, the parser still pointed into the buffer of the previous one. | It drops its arguments after each read. |
| The parser's own arrays, 400 KiB for 10,000 arguments, were not counted. | They are in the input budget. |
| `CLIENT LIST`, `SCAN` and `SLOWLOG` built their replies without a reservation. | They wait for a budget of 256 MiB, and hold it until the reply is in the command budget. |
| The arguments of a waiting blocking command lost their reservation with the preceding batch. | The task counts them. |
| `CONFIG GET` matched up to 10 MiB of patterns in the dispatcher. | The limit is 16 KiB. |
| Nothing ended an expensive `MATCH`. | It fails after half of `--timeout`. |
| Each name of a `SCAN` page retained the whole reply of a member, tombstones included, and a name on which members differed fetched its value. | The page holds copies of its names, and such a name is read without its value. Its size then follows from its limits. |

**Failed attempt.** With one budget for all three, scans of an unavailable group made `CLIENT LIST` and `SLOWLOG` fail, as an
independent tester showed. Scans now have their own.

**Cost.** At most 16 `SCAN` pages run at once, and others get `OVERLOADED` after `--timeout`.

**Not changed.** `CLIENT KILL` still lists all connections in the dispatcher.

**Tests.** `TestF104SkippedCommandRetainsNoMemoryOutsideBudget`, `TestF104LargeBlockingReplyNeedsMemory`,
`TestF104ConcurrentScansAreBounded`, `TestF104ScanPageRetainsNoMemoryForTombstones` and `TestF104ExpensivePatternsAreRefused`.
