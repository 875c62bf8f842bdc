# Checking timestamped writes

## Problem

The result of a PutAt depends on the version of the name. The version of a Put is not visible to clients: it depends on
clocks and on writes that may never have completed. Plain linearizability also accepts F26, in which an abandoned write
replaces a later one.

## Options

| Option | Result |
|---|---|
| Read the tags from the simulated frames | Not built. It would trust the code under test, and cannot check real processes. |
| Let a Put have any version | Accepts every *superseded* after a Put, and F26. It remains the behavior where a test gives no clocks. |
| **Keep a range of counters in the model's state** | Chosen. The simulator bounds each write's clock. A Put is at least its clock, and at most the highest clock of the writes that began before its end, plus their number. |

Writes with an unknown outcome were interchangeable, which keeps the search linear in their number. Exact versions would
end that, so those that nobody read share one range. The check is weaker for them and still has no false positive.

The model does not know the hash that orders equal timestamps. All reads of a value must precede the next write, which
catches an order that changes.

## Surprises

- A Delete of an absent name now stores a tombstone and can overwrite a concurrent Put, so it needed two steps as well.
- The report of a violation drops the rule on reads to find the best operation to blame. It panicked on the first history
  that only this rule rejects.
- With no pause after the abandoned write, the ranges overlapped and only the assertion of the F26 test failed.
- `read-joins-sent-query` survived the change to event loops: in the schedule of F4, the resumed client no longer had a
  query in flight when its next read began. A second schedule delays the replies instead.

## The mutation script

It copied the source to a new directory, so no build was cached, and ran one mutant at a time. It now uses `go -overlay`,
runs one mutant per core, and lets a patch name a smaller test package. CPU time for two simulator mutants, one run each:
9.2 s with optimization, 7.4 s with `-N -l -dwarf=false`, and 2.3 s when repeated.
