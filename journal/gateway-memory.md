# Counting the gateway's memory before it is allocated (F38)

## Problem

Release 0.1.0 limited the unread replies of all connections, but counted a reply only after it had fetched all values and
encoded them. Each of 100 slow readers of a 60 MiB `MGET` could hold its values and their encoding outside that limit.
Parsed commands and incomplete commands had limits per connection only.

## Options

| Option | Result |
|---|---|
| One budget for everything | Not built. Unread replies would use up the memory that the reads behind them need. |
| Reserve 1 MiB for each name of a request | Not built. An `MGET` of 20 small values would reserve 20 MiB. |
| Reserve each large value when its length is known, and hold an `MGET` until it is complete | Not built. Partly fetched requests deadlock once they hold the whole budget. |
| **A budget per stage, three priorities, and an `MGET` above 4 MiB is sent as it is fetched** | A read that fails after the reply has begun closes the connection. |

Work ahead of a connection's next reply may use half of a budget, the work for that reply three quarters, and a request
under 64 KiB all of it. An error element inside the array was rejected for the late failure, because clients return it as
if it were a value.

## What went wrong

- A resumed read shared its result with the later reads of the same name. An `MGET` that repeats its names thus kept
  every value, and waited for memory that it held itself. `TestMGETLargerThanAvailableMemoryIsStreamed` found this. A
  resumed read now runs alone.
- A `GET` at first never shared a large value with an earlier `SET`, so that every large result had a reservation. A
  pipeline that alternates both then needed two rounds per pair. They now share within one batch, whose reservation
  covers the value.

## Result

In `TestF38SlowReadersOfLargeValuesCostBoundedMemory`, the peak resident memory was 341 MiB (one run, Linux, amd64). All 100
readers stayed connected, and small commands on another connection got no error.
