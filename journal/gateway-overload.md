# Lone loads and overloads through a gateway

Three defects remained after the [send window](send-window.md) and [fair sharing](gateway-fairness.md). All figures are single runs on four cores of a machine with a load
average of about 45, so throughputs vary by a quarter. "Old" is the build before both of those changes.

## A lone load was refused

| Cause | Change | Evidence |
|---|---|---|
| Leases expire after 10 to 20 ms until the first latency is known. Presumably the start of a load therefore exceeded the coordinator's 32 MiB per group. | `Config.HasAdmissionControl` lifts that limit while a quorum has answered within 250 ms. The gateway's budget bounds the memory, and a silent group keeps the limit (F135). | `MGET`s of 9,999 names: 17,000 names refused per second, then none. |
| A queue above 7/8 of its limit counted as growing, so it was served newest first. 32 callers with 1 MiB each then starved each other. | It counts only after an actual refusal. This also applies to Go clients. | 31 such callers time out in the unit test without it. The benchmark's 8 refusals per second did not recur in one run before the change. |
| A growing backlog was served newest first, although a gateway's grows only up to its leases, and replies are sent in order. | A gateway's calls start oldest first until one times out. | 32 pipelines of reads at twice a link of 200 Mbit/s: over 22,000 refusals, and none with this change alone. |
| One round of those 32 connections can take over 2 s, after which a waiting connection was refused all its input. | A bulk load that is not restricted keeps waiting. | That was the error of those 22,000. Its gain by itself was not measured. |

`BenchmarkFairness`, alone, with the first two changes, or with all four where a cell has a second figure:

| Load | Names per second, old | New | Refused per second, old | New |
|---|---|---|---|---|
| 32 connections, `SET` of 1 MiB | 133 | 182, 158 | 0 | 0, 0 |
| 128 of them | 66 | 151 | 460 | 0 |
| 8 deep pipelines of them | 126 | 131 | 63 | 0 |
| `MGET`s of 9,999 | 970,000 | 1,090,000, 1,057,000 | 75,000 | 0, 0 |
| 1 deep pipeline of `SET` | 545,000 | 495,000 | 0 | 0 |
| 16 of them | 381,000 | 507,000, 430,000 | 0 | 0, 0 |
| 16 of `GET` | 965,000 | 1,049,000 | 0 | 0 |
| 1,000 connections with 500 `SET`s | 340,000 | 470,000 | 3,100 | 0 |
| `MGET`s of 50 values of 256 KiB | 2,760 | 2,400 | 0 | 0 |

**What remains.** Pipelines of reads and writes at twice that link still got about 1,600 `OVERLOADED` (old: over 33,000), probably because the leases of a lone load cover more than a timeout at 7,400
operations per second. The pipelines of reads completed 103% of the peak, and 172% with the old build, whose longer queues presumably merged more reads of the 2,000 names.
Beside the probes, the 128 connections had 5 refusals, whose cause was not recorded.

## Writes failed for 10 s after an overload

The overload fills the input budget, which starts a backlog (R24). Any read of 512 bytes then counted as a sender that its link limits, so the backlog of a busy connection
lasted for the full 10 s of `maxSlowLinkWaitTime`. Each write of a name that another connection had written since its start was refused.

A change, since reverted, ended a backlog after the usual 250 ms of waiting once 16 consecutive reads have ended with a write of the client. Each must empty the socket, end with a line, and be no multiple of the MSS
or of 512 bytes. The sender's buffer was then empty, so a close would have arrived.

With 32 pipelines, 97% of the `SET`s failed in the second and third second after the overload. In three runs with the change, 16, 0 and 0 did, and p99 was 49, 599 and 5 ms,
depending on the queue that was left. With 1,000 pipelines, 4% failed.

| Option, rejected by reasoning | Flaw |
|---|---|
| The result of the `saturationDetector` | Any proxy's output has short segments, so the protection behind one would fall from 10 s to 250 ms. |
| Only the ends of lines | Equal commands can divide the MSS or a proxy's buffer. TLS returns only whole records. |
| The greatest common divisor of the sizes | Equal commands of 4 KiB would keep the defect. |

**Cost.** A slow proxy that forwards only whole commands, at least 512 bytes at a time, delivers the same bytes as a busy client. An abandoned write behind it was refused for 10 s of a backlog, and with the change for
250 ms, as it already was with smaller reads. That is F130's case, and no rule can end one backlog and not the other.

**Independent test.** A model that had not written the change started a backlog with a pause of 1 s, while half-closed clients had 1.5 MB of `SET`s each behind a link of 3 Mbit/s.
On direct connections and through HAProxy, with and without TLS, none of 1,760 abandoned writes replaced a newer one. Where HAProxy terminated TLS, 311 and 340 of 440 did, and none
with the old build: each write of the client is one record, and such a proxy forwards whole records.

The change was therefore reverted, because a lost write costs more than a refused one. The figures below were measured with it, so they understate the refusals in the 10 s after an overload.

## Latency during an overload

The goal was a p99 of 100 ms at twice the capacity. A producer that pipes commands at twice the capacity for 8 s and waits for all replies sends exactly the bytes of that overload. With reads only, the gateway answers
every command of the benchmark, on the processors and on the slow link. Refusing the old ones would fail that bulk load, and more connections do not change this. A saturated pool likewise
looks like a fixed set of callers. Nothing is shed, and the latency follows from the clients' limit on unanswered commands.

```sh
go test ./test/overload -bench . -benchtime 1x -args -gateway -factors 2 -clients 32 -pipeline-length 64
```

| Limit | Clients | Peak per second | Goodput | p50, p99 | p99 in the second and third second after |
|---|---|---|---|---|---|
| Processors | 32 pipelines of 4,096 | 46,000 | 124% | 741 ms, 1.3 s | 599 ms |
| | The same, only reads | 105,000 | 114% | 1.1 s, 1.2 s | 533 ms |
| | 1,000 pipelines of 4,096 | 36,000 | 111% | 1.2 s, 2.7 s | 7 ms |
| | 32 pipelines of 64 | 49,000 | 126% | 26 ms, 65 ms | 5 ms |
| | A pool of 1,000 | 45,000 | 86% | 24 ms, 44 ms | 99 ms |
| | A pool of 2,000 | 34,000 | 91% | 73 ms, 103 ms | 1.2 s, an unexplained stall |
| 200 Mbit/s, 1 KiB | 32 pipelines of 4,096 | 7,500 | 106% | 3.0 s, 5.1 s | 3.3 s |
| | 32 pipelines of 16 | 7,300 | 101% | 58 ms, 94 ms | 4 ms |
| | A pool of 400 | 7,400 | 98% | 54 ms, 64 ms | 7 ms |

In the rows that meet the goal, the client refuses the excess. In the first and third, R24 refuses most writes, because all connections share their names.

## Cost to the main job

An iteration of a coordinator loads one more atomic counter. One full-size run each, beside other jobs and with unrelated changes between the builds: the gateways used 6.0 cores before and 5.8 after.
The highest p99 of a phase was 24 and 21.5 ms, so both missed the limit of 20 ms.
