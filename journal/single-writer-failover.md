# Failing over a single writer

**Problem.** The dispatcher example needed its predecessor to be stopped. A dispatcher that was only paused took a new timestamp when it
resumed, replaced its successor's intent, and gave a trip to a second driver.

| Option | Result |
|---|---|
| A lease from a TTL | A writer can pause between its check and its write. It is kept only to decide when a standby starts. |
| `Create` as a lock | It tells no caller that it was first. |
| The epoch in the high bits of every timestamp | Timestamps must follow the clock, and expire. A long-lived writer would have to renew its epoch, and a paused one would then take the drivers back. |
| One shared intent, with its timestamp chosen before the check | Safe only if the clocks differ by less than a takeover lasts, which is milliseconds. Reserving timestamps in a further name removes that condition, for six writes and reads per trip. |
| **One intent per process, and one epoch register** | Chosen. Four operations per trip, and no condition on clocks. |

**Why it is safe.** It is the scheme of Disk Paxos for the last decision. A writer stores its intent and then reads the epoch; a successor
stores the epoch and then reads the intents. Each name is linearizable, so a writer that passes its check has been seen. An intent that is stored
too late has a lower epoch than the successor's, and is never chosen. That needs the successor to commit an intent before it answers, even an empty one.

Three details came from counterexamples on paper:

- A finished intent gets a new timestamp, because the old one may have expired. That timestamp must be committed first. Otherwise a paused
  successor would choose it after its own replacement, and overwrite a later assignment.
- Two processes can choose the same epoch, and the hash that breaks the tie is unknown to a third. Each therefore creates its intent before
  it scans, and exits if it finds the same epoch.
- A scan is no snapshot. Old intents are deleted only after a commit, so the newer one exists throughout any later scan.

**Test.** `TestPausedDispatcherChangesNoAssignmentOfItsSuccessor` stops a dispatcher with SIGSTOP before each write and after each command of
a takeover and a trip, runs a successor, resumes it, and runs a third, in both languages. It fails without the check of the epoch, with the
oldest intent instead of the newest, and without finishing the intent.

**Cost.** One more read per trip, one write per second, and a `SCAN` per takeover, which without hash tags passes over every table.
