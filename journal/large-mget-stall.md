# Concurrent large MGETs stalled a gateway

**Problem.** An [independent test](load-independent-test.md#the-next-cliffs) saw replies of 5 to 28 s and closed connections once large results filled the gateway's 256 MiB for values.
The guess was that partly fetched replies wait for each other's memory.

The first attempts did not reproduce it. With up to 3,000 connections and `MGET`s of 1 MB, or with a pause of the nodes, the [leases](gateway-fairness.md) kept the usage low enough.
It appeared in every run with replies of 8 MB, or with clients that begin to read 0.8 s after their request.

## Causes

The guess was only a part of it.

1. **Quadratic work.** A read whose value does not fit is postponed. When its reply was due, it got a reservation, and up to 4 MiB of later reads ran with it, without one. Above half of
   the budget, all of those were fetched from the nodes and refused again. One `MGET` of 500 names made 117,870 reads. It now makes 1,000, because the later reads have a reservation too:
   for 3 MiB, or for 256 KiB while memory is short.
2. **The share of small requests.** Each connection could take its first 64 KiB from the whole budget. A thousand large `MGET`s could thus fill the quarter from which postponed reads
   reserve, with values that they could not yet send. That privilege now requires that the whole call is small.
3. **Leases.** A connection that waited for memory kept its lease, while those with the memory waited for a lease. It now returns the lease.
4. **Closed connections.** A partly sent reply competed with new ones, and can fail only by closing its connection. It may now use a further eighth of the budget.

## Measurements

`quoreg dev --groups 3` and the clients shared four cores of a busy machine, with data in tmpfs. Each connection repeats its `MGET` for 3 or 4 s and checks the replies. A client gives up 25 s after that, which
counts as closed. Cells have the successful `MGET`s per second, the p99 in seconds, and the closed connections. "After" has two runs, and the others one.

| Connections | `MGET` | Client waits | Before | After | After, without change 3 |
|---|---|---|---|---|---|
| 256 | 500 × 2 KB | | 728; 0.5; 0 | 757 to 781; 0.5; 0 | 985; 0.5 |
| 64 | 2,000 × 4 KB | | 3; 20; 0 | 60 to 71; 2.5; 0 | 58; 2.5 |
| 200 | 2,000 × 4 KB | 0.8 s | 0; 29; 148 | 64 to 76; 6.0; 0 | 59; 5.2 |
| 300 | 1,000 × 8 B to 200 KB | 0.8 s | 0; 29; 296 | 65 to 76; 5.9; 0 | 78; 6.1 |
| 300 | 10 × 1 MB | 0.8 s | 43; 7.8; 0 | 97 to 114; 5.0; 0 | 11; 9.8 |
| 3,000 | 100 × 10 KB | 0.8 s | 54; 28; 615 | 618 to 866; 5.1; 0 | 136; 18 |

The first row never runs short of memory, so it shows the noise. The remaining seconds are the queue: the gateway sends 0.5 to 1 GB/s, and the clients ask for up to 3 GB at once. Commands that
wait for a whole timeout still get `OVERLOADED`. Changes 1, 2 and 4 were not measured separately, and each has a test. Change 3 has only the last column.

## Rejected on paper

- **A fixed number of slots for whole replies** cannot deadlock. But a few slow readers would hold all slots, and the other connections would be refused where they now take turns.
- **A queue in order of arrival** instead of a retry every 50 ms would shorten the tail. It needs a wakeup on each release, and the measurements did not call for it.
