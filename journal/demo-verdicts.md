# The verdicts of the demo

## Problem

`quoreg demo` is the README's first command. It ended with 18 rows and `Latency: NOT CHECKED`, and used neither a watch nor an expiry.
Its exit code must not depend on the speed of the machine, because 0.4.0 promises 1 only for a wrong answer or with `--max-p99`.

## Options

| Option | Result |
|---|---|
| Default `--max-p99` to 20 ms | Rejected. Five of the six runs below would have exited with 1. |
| The status `MISSED`, with an explanation | Chosen. `Overall` and the exit code ignore it. |
| The 50 ms limit of `bench` on a watch's lag | Rejected. A run with `--max-p99 500ms` that passed with 0.4.0 could fail. The lag is only shown. |
| A TTL on all records | Not built. The drivers rewrite their records, so none would expire, and an absent record would be a weaker sign of a lost write. |
| One expiring value per fault | Chosen. It is written just before the fault, in the affected group, so it expires under another quorum. |

A watch may skip a value that is already expired, so such a value is left out of the count, and is no violation. Only an early expiry, a value that returns, or an expiry that
the watch lacks after 30 s is one.

## Measurements

Six runs with the default flags, on four cores of a machine with a load average of about 45 and one shared disk. The highest p99 was 168 ms, failed,
148, 330, 53 and 16.2 ms. The README shows the last. The slow phase differed each time. One run before the change had 79 ms. The watch added about 2 s to 78 s of CPU time.

In the second run, write latency rose to 700 ms within 2 s, and the client then refused all writes as overloaded for 8.5 s. The simulator reproduced that
with slow disks, and [the send window](send-window.md) no longer takes them for an overload.
No run had a wrong answer. An expiry reached the watch after 0.02 to 3.2 s, the latter when its first member was down.
