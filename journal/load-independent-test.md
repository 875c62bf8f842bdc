# An independent test of overload, fairness and dials

The tester is a model that did not write the [send window](send-window.md), the [gateway's fairness](gateway-fairness.md), the [dial budget](many-clients.md) or the ranking
of members by round trip. It ran real processes in private network namespaces. "Old" is 3c4ecee, before those changes. The cluster and its load shared
three or four cores of a busy machine, with data in tmpfs unless a row says otherwise. Figures are single runs unless a count is given.

## Promises

| Check | Result | Evidence that it can fail |
|---|---|---|
| Three histories of about 50 s, with floods of clients and gateways, partitions, loss, pauses and kills. Two had relays and their faults, and one TLS and moves. | All 247,219 operations fit linearizability, the write order, the order of pipelines and `PutMany`, and "not applied" | All 900 histories with a stale final read were rejected. |
| Their failures while a quorum ran | 1,484, all of Go clients during floods: 1,481 `ErrOverloaded` and 3 timeouts | |
| `SET` or `DEL` behind a bulk load of 24 connections, then a close and a newer `Put` | None of 4,054 replaced the newer write | With the connection left open, which is a documented limit, 1,009 of 2,128 did. |
| Pipelines of up to 600,000 commands and values of up to 1 MB, each `GET` compared with the last `SET` | No wrong reply | One changed expectation per pipeline was reported. |
| Four earlier reproductions of delayed writes | Pass on both builds | |
| A watch and a subscription after 8 s without traffic, also with all relays paused or killed | Every event arrived, within 110 ms. | |
| Relays paused, dropped or rejected by a firewall, also with three hosts on 0.4.0 | No failure. The slowest call took 57 ms, or 1 s in a new client of paused relays; before, 12 ms. | |
| All nodes stop for 150 to 700 ms at a time | No failure | |
| Each disk write takes 300 or 600 ms longer, on the real disk | Both builds serve all writes at 300 ms, and about a tenth at 600 ms. At 600 ms the new build's reads have a p99 of 2 ms. | |
| `import`, `backup`, `restore` of 300,000 names, old and new | 3.7 and 4.5 s, 0.6 s in both, 1.9 s in both | |

Loss came from firewall rules. The kernel had no `netem`, so nothing ran with added delay, and the ranking of distant members is untested here.

A fourth history, after a gateway began to start its held calls in order, had 63,617 operations and no wrong answer, and none of 1,982 further abandoned writes replaced a newer one.
But **three reads and a scan failed while a quorum was reachable**. One host had lost all its large outgoing packets for 7 s, and 0.8 s later two others began to reject
connections. Probably the first host's end of the connections was still in TCP's backoff, which a client's check of its own end cannot see. That was not
reproduced, nor tried on the old build.

## Regressions

**Newest first fails a closed loop near its timeout.** 3,500 goroutines of one client write and read 8 KiB in one group, over 800 Mbit/s. Writes take 1.5 s.
While the readers turn into waiting writers, the backlog grows, so it is served newest first, and its oldest calls time out. Refusals can then continue.

| Order of a backlog before the first timeout | Runs with failures |
|---|---|
| Old build | 0 of 3 |
| Newest first at the start and while it grows | 4 of 5, with 648 to 50,632 failed calls |
| Newest first only after two growing samples | 1 of 2 |
| Always oldest first | 0 of 2 |

The last row was not adopted: by calculation, twice the capacity would then take 4 s instead of 2 s to cause the timeout that starts the refusals.
A [later change](send-window.md#growth-that-is-no-overload) addresses this case, and did not reproduce the next.

**Saturated `GetMany` is a quarter slower.** With 16 callers, 500 names and 25 nodes, the new client completed 2,300 to 3,100 calls per second, and the old one 3,100 to 4,300, in eight
runs each. The difference follows the client, with either build of the servers. Its cause is unknown. For 2,000 callers of `Put`, the ranges overlap: 152,000 to 217,000 and 175,000 to 204,000.

**An outage after an overload was reported as an overload.** That is partly corrected. Calls that waited in the outage can still be refused when it ends: 427 of 600 in one run.

## The next cliffs

25 nodes with relays on three cores. Each cell has the rate per second, and p99 in ms.

| Load | Old | New |
|---|---|---|
| `GetMany` of 500 × 100 B, 1 caller | 2,173; 1.4 | 2,434; 1.4 |
| The same, 256 callers | 5,186; 217 | 3,891; 169 |
| `MGET` of 500 × 100 B, 256 connections | 3,235; 231 | 2,674; 172 |
| `GetMany` of 500 × 2 KB, 256 callers | 604; 923 | 595; 1,077 |
| `MGET` of 500 × 2 KB, 256 connections | **25; 13,362** | 381; 996 |
| 2,000 Go callers, 75% writes, uniform | 185,000; 54 | 151,000; 61 |
| The same, 90% on four names | 289,000; 15 | 261,000; 17 |
| 500 connections, 90% on four names | 63,000; 14 | 61,000; 14 |

60,000 new names and 5,000 reads per second had no failure. The cells are the p99 of writes and reads in ms.

| Phase | Old | New |
|---|---|---|
| Two of five members paused for 8 s | 11, 6 | 14, 7 |
| The first 3 s after they resume | 25, 20 | 24, 15 |
| The next 3 s | 20, 15 | 15, 10 |
| The other two paused | 32, 44 | 19, 62 |

Hot names and new names have no cliff at these rates. Large `MGET`s have one in both builds: once their results reach the gateway's 256 MiB for fetched values, it can
stall for 5 to 28 s and close connections. With 256 to 1,000 connections that happened in 3 of 3 runs of the old build, and 1 of 7 of the new one. The likely cause, which was not
confirmed, is that partly fetched replies hold all of that memory while each waits for more. It was [found and fixed later](large-mget-stall.md).
