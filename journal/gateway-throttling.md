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
