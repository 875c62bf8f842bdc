# Throttling connections after a timeout (F68)

## Problem

While one group had no quorum under load, a connection that read only healthy names waited for up to 1.3 s.

The first guess was an exhausted command budget. It was not the main cause: a `PING` and an `MGET` of one name waited about
as long as one of 100 names, at loads far below the budget, and a second gateway on the same nodes was fast. The delays came
at multiples of `--timeout`. Each affected connection stops reading at 8 batches, and its input accumulates. When the calls
time out, all those connections admit their backlog in the same iterations of the dispatcher.

Large commands can also fill the budget, which the test reproduces. Stalled reads also counted in
`dispatcher.readCallCount`, so a new request waited for the next poll, for up to 1 ms.

## Options

| Option | Result |
|---|---|
| A lower budget priority after a timeout | Not built. It does not spread the burst. |
| A share of each iteration for those connections | Not built. The burst would still fill the healthy groups' queues and the budget. |
| Cancel old calls when memory is short | Not built. It fails writes of a healthy, overloaded cluster. |
| Throttle by the age of a call | Not built. It would throttle deep pipelines in a healthy cluster. |
| **One token bucket for connections with a timeout** | A rate per timeout spreads the burst, and also bounds the memory that they hold. |

## Result

Two groups, three members of one paused, on 2 shared cores. The load is `MGET`s of 20 names of both groups. The probe reads
one healthy name every 10 ms. These are its highest latencies in ms from 1.7 s to 7 s, in alternating runs.

| Load | Load average | Before | After |
|---|---|---|---|
| 256 connections, 20 `MGET`s per second each | 2 | 375, 184, 176 | 16, 54, 24 |
| The same | 11 to 22 | 502, 558, 484 | 36, 270, 48 |
| The same | 22 to 36 | 371, 537, 2,257 | 294, 1,558, 713 |
| 64 connections, 200 per second each | 11 to 22 | 147, 142, 318 | 23, 26, 16 |
| The same | 22 to 36 | 358, 456, 1,643 | 101, 278, 259 |

In the first row, a probe through an idle second gateway took at most 9 to 18 ms.

Nothing is throttled before the first timeout. With 512 connections that each began with an `MGET` of 1,000 names, the first
probe took 1.1 s before the change and 1.5 s after it (one run each, load average 25).

## Related changes

The split of `connection` and the use of `pacing.ConcurrencyPolicy` for the dispatcher's workers changed `BenchmarkRequest`
by less than its noise on 2 busy cores, with 0 allocations per `GET`, `SET` and `MGET`. More cores were not measured.

## The remaining delay

```sh
go test ./test/gateway -run '^$' -bench F68 -benchtime 1x
```

That is the first row's load, with a probe every 2 ms, timed from its scheduled send. Three causes remained.

1. **Every timer of the unavailable group read its whole backlog** to drop expired tasks. `groupQueue.removeTasks` had 19% of a
   CPU profile, and in a trace the loop was busy for over half of the time. It now drops expired prefixes.
2. **The first timeout released the backlog at once.** The 16 batches in flight expired together, and the loop encoded full
   batches in their place, at 3 to 5 ms each, and resent them every 400 ms. The worst probe came 2.0 s into the outage in
   nearly every run. A batch for a group whose majority is silent now has 128 entries.
3. **Garbage collections while the heap grows** by about 100 MB of stalled commands. This is not fixed.

Latency in ms from 1.9 s to 6.9 s, on an otherwise idle AMD EPYC virtual machine with 32 cores. Rows with * alternated.

| Version | p99 | Highest |
|---|---|---|
| * Token bucket only (e106a10) | 27.9, 20.0, 18.6 | 55, 62, 34 |
| With `GOGC=off` | 4.8, 6.1 | 27, 37 |
| With at least 4 processors | 4.5, 19.4 | 20, 50 |
| Change 1 alone | 4.7 to 6.3 in six runs | 19 to 24 |
| With `GOGC=off` | 3.0, 3.1 | 18, 18 |
| With at least 4 processors | 3.9, 4.7 | 14, 14 |
| * Changes 1 and 2 (d93e98e) | 3.7, 3.7, 5.4 | 9, 13, 23 |
| * With `GOGC=off` | 2.8, 2.6, 2.8 | 6.6, 6.3, 5.1 |
| * An idle second gateway of d93e98e | 1.8, 1.8, 2.3 | 5.6, 7.3, 7.4 |
| * d93e98e before the outage | 2.6, 2.4, 2.5 | 7.1, 3.5, 4.9 |

Before the first timeout nothing changed: the median is 1.8 ms against 1.1, p99 4.0 to 4.4 ms and the highest 6 to 11 ms.
The first guess was that garbage collection on one processor explained everything; the second and third rows refute it.

| Not built | Reason |
|---|---|
| Fail at once while a group has no quorum | P3 lets an operation succeed if the quorum returns before its deadline. |
| Small batches while no batch reaches a quorum | Small batches of nearly expired tasks can end before a slow reply arrives, so the group might never leave that state. Any reply ends a member's silence. |
| A higher `GOGC` during an outage | It costs memory when the most is in use, and only postpones the collections. |
| Removing the token bucket | It alone bounds the command budget that stalled connections hold. |
