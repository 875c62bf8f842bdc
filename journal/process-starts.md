# Latency while nodes restart on a small machine

## Problem

`quoreg demo --max-p99 20ms` passed four of five runs on a 2-core VM without stolen time. The phase after the restart of two
nodes had the highest p99 each time: 19.0, 34.5, 15.2, 15.4 and 16.2 ms. The earlier 0 of 5 (`final-promise-check.md`) did not
repeat: the same commit later passed on the same machine with 14.2 ms. While that machine's host was overloaded, even 12,000
operations per second on five nodes had a write p99 over 20 ms.

A temporary build restarted the two nodes five times, and counted the writes over 16 ms by their time after the restart.

| Build | First 50 ms | 50 to 250 ms |
|---|---|---|
| Before, six runs | 828–1,292 | 229–943 |
| New processes get a time slice of 100 ms, so that others preempt them (`f601541`, not kept), two runs | 738–1,061 | 777–2,446 |
| The nodes start 200 ms after the fork, two runs | 584–737 | 2–93 |
| The parent waits on a pidfd (kept), six runs | 0–107 | 284–1,930 |
| The same with 20 ms between chunks, three runs | 9–34 | 11–124 |

## The first 50 ms

I guessed that the kernel preferred the new processes, because a trace showed them on both cores while the client did not run.
The third row refuted that: the stall stayed at the fork. Each child had a goroutine in `wait(2)`, and Go takes the processor
from a blocked thread only after two periods of its monitor, of up to 10 ms each. Two children thus held both processors of
the demo, whose client runs in the same process. This was an error of the measurement, and its correction makes no node faster.

## The next 200 ms

Two recoveries of 25,000 records saturated both cores, and ended before the peers' mean latency had risen enough to pace them.
Letting the measured delay pause them for longer than 4 ms gained nothing. A fixed 20 ms cut the slow writes from 284–598 to
11–124 in alternating runs. It applies to the first 25 chunks, and only at 1,000 to 25,000 stores per second, so it adds at most
0.5 s to a recovery, and nothing to that of an idle group or of one with 500,000 records under the full load.

## Result

At `13497fd` the demo passed four of five runs, twice: the highest p99 was 14.0, 18.2, 33.5, 18.0 and 17.2 ms, and later, from a
fresh clone with under 0.3 s stolen per run, 18.2, 15.6, 17.0, 16.0 and 20.5 ms. Both failures followed the restart. **The pass
rate has thus not improved**, although the counts above have. The steady write p99 of 12 to 16 ms leaves little room. A limit of
2.5 ms on the commit pause lowered it by about 2 ms in short runs, but left the p99 after a restart as variable as before. It
would be safe only where few nodes are known to share the disk.

With 200 nodes on tmpfs, the write p99 after a restart was 59, 63, 210 and 310 ms, against 70, 148 and 156 for `7e72f33`, and
63 to 69 without the slow start. The two high values had 2.3 stolen cores, and no other run over 1.5. The slow start gains
nothing measurable there, and costs about 0.3 s.

## 150 nodes on 2 cores

`final-promise-check.md` guessed that repeated TLS handshakes keep such a machine from serving. In a profile of the 7 s after 60
nodes restarted, handshakes had 18% of the CPU time, requests 15%, Go's monitor threads 10% and commits 7%. Nodes took 1.6 cores
and left gateways and relays 0.2, and the rate fell from 20,000 to 5,000 per second. That is the fair share of a few processes
among 150 busy ones, and no single cause dominates. Nothing was changed for it. The complete outage, which needed a third zone
to be cut off meanwhile, was not repeated.
