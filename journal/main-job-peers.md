# The main job against Valkey and etcd

## Problem

The [peer comparison](peer-comparison.md) had one group on two cores, where quoreg was 5 times as fast as Valkey. That
says nothing about the main job, for which a user would divide Valkey into shards on a large machine. The scenario
`main-job` therefore runs that job on 32 cores. [Load tests](../docs/internals/bench.md#the-main-job) has the method.

The targets, with TLS and locality, were half of Valkey's p99 on no more cores, and twice its highest rate under 20 ms.
**Both are missed.** All figures have TLS unless noted, latencies are reads / writes in ms, and "cores" are those of the servers
plus those of the generator with its client libraries. No run found a wrong answer. A time limit ended a few before their final checks.

## Result on a Xeon

These are medians and ranges of three alternating runs with 400 regions, on 32 cores and one disk, with 3 s per load. At most 0.02 cores
were stolen. A soak test of another cluster ran beside them, on the same disk and up to 3 cores.

| System | p50 at 2M/s | p99 at 2M/s | Cores | Highest rate under 20 ms | Write p99 in the first pause | In the second, with leaders |
|---|---|---|---|---|---|---|
| `valkey-tuned` | 1.9 / 9.3 | 5.5 / 15 (5.4–5.7 / 15–16) | 8.9 + 2.5 | 3M (3–4) | 11 (10–12) | Failed in all three |
| `quoreg-tuned` | 1.9 / 5.6 | 4.4 / 11 (3.8–6.4 / 8.3–12) | 5.0 + 4.4 | 5M (4–5) | 9.1 (8.9–11) | 8.1, 8.6, failed |
| `quoreg-200` | 1.6 / 8.7 | 3.7 / 12 (2.9–3.8 / 11–12) | 15.2 + 3.3 | 2.5M (2–3) | 16 (12–166) | 13 (12–19) |

The best shape has 0.75 times Valkey's p99 on 0.83 times its cores, and 1.7 times its rate. The 200 nodes have 0.79 times its p99
on 1.6 times its cores, and 0.83 times its rate. The steps between loads are 0.5 or 1 million.

Two of quoreg's twelve pauses were bad, and their cause was not found. In one, reads and writes of `quoreg-tuned` stalled for
the last 2 s, and 96,441 operations failed, the first because the client's queue was full. In the other, the last second had a p99 of 184 ms.
A stall of the shared disk would look like that, but nothing recorded it. None of the 22 pauses of quoreg on the EPYC failed an operation, and
their highest p99 was 33 ms.

## Result on an EPYC

This table is the data of [the plot](../docs/latency-by-load.svg): the higher p99 of three runs, with 4 s per load, at offered millions of operations per second.
`x` means that over 1% failed, or that a lower load had overloaded the run. The runs are from three virtual machines of one type, within 50 minutes.
`go run . report` drew the plot from the p99 values that those runs printed.

| System | 0.1 | 0.2 | 0.5 | 1 | 2 | 3 | 4 | 5 | 6 | 8 |
|---|---|---|---|---|---|---|---|---|---|---|
| `quoreg-200-regions` | 18, 9, 8 | 9, 8, 7 | 12, 10, 10 | 14, 12, 13 | 37, 27, 24 | 2050, 1340, 1080 |  |  |  |  |
| `quoreg-200` | 10, 54, 22 |  | 12, 170, 17 | 15, x, 13 | 24, x, 22 | 73, x, 74 | 1520, x, 1420 |  |  |  |
| `quoreg-tuned-regions` | 8, 7, 7 | 8, 8, 7 | 10, 9, 9 | 17, 13, 12 | 21, 15, 15 | 26, 16, 16 | 63, 22, 22 | 81, 32, 36 | 1040, 48, 59 | x, x, x |
| `quoreg-tuned` | 8, 8, 14 |  | 11, 9, 24 | 11, 12, 24 | 15, 15, 47 | 17, 14, 455 | 24, 19, 1600 | 31, 27, x | 61, 48, x |  |
| `valkey-tuned-regions` | 9, 10, 9 |  | 12, 15, 12 | 15, 15, 12 | 18, 20, 22 | 19, 28, 24 | x, x, 26 | x, x, 1220 | x, x, x |  |
| `valkey-tuned` | 9, 8, 8 |  | 13, 11, 12 | 14, 12, 12 | 21, 16, 20 | 20, 20, 20 | x, x, 26 | x, x, x |  |  |
| `etcd-tuned-regions` | 15, 15, 15 | 20, 18, 19 | 570, 104, 93 | x, x, x |  |  |  |  |  |  |
| `etcd-tuned` | 20, 180, 18 | 27, x, 22 | x, x, 1660 |  |  |  |  |  |  |  |

Most runs had under 0.7 stolen cores. The first runs of `quoreg-200-regions` and `quoreg-tuned-regions` had up to 2.5 and 3.5. The second of
`quoreg-200` and of `etcd-tuned` had 11 to 18, the third of `quoreg-200` had 2.8 at its lowest load, and the third of `quoreg-tuned` had 1 to 13. Valkey's runs with stolen
cores were repeated, and quoreg's were not. Those left out had 26, 77 (regions) and 52 ms at 2M/s, with 1, 12 and 8 stolen cores.

Valkey's p99 at 2M/s is 18 to 22 ms with regions, so its highest rate under 20 ms is 1, 1 and 3 million, against 1, 3 and 3 for `quoreg-tuned-regions`. The ratio of the medians is 3,
but it rests on a millisecond or two, so it does not count as meeting the target. Why Valkey collapses at 4M/s here, and not on the Xeon, was not examined.

| System | Cores at 2M/s, or at 0.2M/s for etcd | p99 with two followers paused | With leaders paused |
|---|---|---|---|
| `quoreg-200-regions` | 17.1 + 4.6 | 22–33 | The same fault |
| `quoreg-200` (one run of pauses) | 16.0 + 3.7 | 26–27 | The same fault |
| `quoreg-tuned-regions` | 6.3 + 5.1 | 13–17 | The same fault |
| `quoreg-tuned` (one) | 5.7 + 5.1 | 14–15 | The same fault |
| `valkey-tuned-regions` | 11.3 + 3.0 | 12 and 67, and 620 with 5 stolen cores | About 42% of the operations failed |
| `valkey-tuned` (one) | 10.6 + 3.3 | 67 | 44% failed |
| `etcd-tuned-regions` | 16.9 + 2.2 | 19 at 0.2M/s; 53 and 230 at 0.5M/s | 1,900–2,100 |
| `etcd-tuned` (one) | 17.7 + 2.1 | 24 | 1,980 |

Valkey's share of failures depends on the client: a request for several shards waits for the paused ones, and there is no failover. Its pauses began
soon after an overload, which may explain the 67 ms. Locality gains little for any system, and the 200 nodes overload sooner with it.

## The search for Valkey's shape

Each figure is one trial of 2 or 3 s at 2M/s with regions, as write p99 on the EPYC unless noted. All but the last row precede the fix of Nagle's algorithm.

| Choice | Tried | Kept |
|---|---|---|
| Writers per shard, with 12 shards | 1: 15. 2: 26. 4: 35. 4 without `WAIT`: 34. 8 with a delay of 2 or 3 ms: 51. 32 with 8 shards on the Xeon: 94. | 1 |
| Shards, with one writer each | 5: 27. 8: 17–26. 12: 15, and 32 with 3 stolen cores. 16: 20–22. 24: 27. At 4M/s on the Xeon, 8: 24, 12: 16, 16: 26. | 12 |
| `MSET` | A pipeline of `SET`s failed, with one writer per shard and with 32. | `MSET` |
| Reads | One `MGET` per 20 names on 1,024 sessions took 7.1 cores in the generator instead of 2.8, and failed at 4M/s. A delay of 0.5 ms instead of 1 gained nothing on the Xeon. | Merged for 1 ms |
| Huge pages | 19 without them. With 32 writers per shard, they saved 1.8 server cores. | On |
| `io-threads 2` | 62, on 26 cores with 4 shards | Off |
| Shards after the fix, on the Xeon, at 2 and 4M/s | 5: 18, 265. 8: 14, 31. 12: 14, 21. | 12 |

The first guess, 8 shards with 32 writers each, would have shown quoreg 10 times ahead. Two findings corrected it.

- **Concurrent writers hurt.** The likely cause, not checked against Valkey's source: a replica reads one TLS record of at most 16 KiB per turn of its
  event loop, and syncs in each turn that completes a command. One large `MSET` needs one sync.
- **Valkey 9.1.0 leaves Nagle's algorithm on for a replica's connection to its primary.** With one writer, write p99 was 38 to 45 ms from 0.1 to 1M/s. `strace`
  showed no `TCP_NODELAY` on that socket, and an acknowledgement that arrived 42 ms after it was written. The comparison now sets the option from outside, which
  gives 9 to 15 ms. Three whole runs of Valkey were discarded for this. They had 17 to 20 ms at 2M/s.

## The search for the other shapes

| quoreg, on the EPYC | Worst p99 at 2, 4 and 5M/s | Cores at 2M/s |
|---|---|---|
| 5 nodes, 2 Go clients | 12, failed | 4.7 + 3.5 |
| 10 nodes, 1 client, delay 0.5 ms | 13, 20, 77 | 5.8 + 4.9 |
| **15 nodes, 1 client** | 16–18, 23–24, 24–28 | 6.1 + 5.1 |
| The same with a delay of 0.5 ms | 10, 26, 36 | 8.1 + 7.1 |
| The same with `async`, and that delay | 26, and 160 at 3M/s | 10.4 + 11.6 |
| 25 nodes, 1 client | 15, 26, 46 | 6.6 + 3.4 |
| 50 nodes, 1 client | 15, 40 | 7.9 + 3.7 |
| 15 nodes, 8 gateways, requests merged for 0.5 ms | 15, 28 | 15.8 + 3.4 |
| The same without regions | 18, 24 | 10.9 + 1.0 |
| 200 nodes, 8 gateways, merged for 1 ms | 15, failed | 18.1 + 2.3 |

Letting 2 GiB of garbage accumulate, as the generator does for the peers, coincided with stalls of 400 ms in Go clients, so they keep `GOGC=400` alone.

etcd used 17 to 23 cores at 0.2M/s in every shape with 6 to 12 clusters, and none met 20 ms at 0.3M/s. At 0.2M/s, 2 clusters had a p99 of 230 ms, 4 had 30 to 230, 8 had 17 to 19 with a delay
of 8 ms and 44 or more with 4 ms, and 12 had 34.

## Where the time goes

One run each of `quoreg bench acceptance --regions 400` on the Xeon, at 2M/s, as p50/p99 of writes:

| Shape | Total | Input, batching, query | Store | Of that, commit at a node | Cores: nodes, relays, gateways, generator | Disk |
|---|---|---|---|---|---|---|
| 200 nodes | 7.9/13 | 0.1/0.9, 0.2/1.0, 0.3/1.6 | 6.2/9.7 | 3.1/5.2 | 3.6, 5.4, 6.0, 3.2 | 420 MB/s, 63% busy |
| 15 nodes, a Go client | 5.0/9.0 | Up to 1 ms for the batch to fill | | 2.2/5.4 | 5.3, 0, 0, 4.5 | 483 MB/s, 93% busy |

- **Half of Valkey's p99 would be 7.6 ms.** The commit's p99 and the batch's delay alone take 6.4. With 200 nodes, half of a store's time is outside the commit.
- **Twice its rate would be 6M/s.** Both systems write about 200 bytes to the disk per operation, so that is 1.2 GB/s. One `dd` with synced direct writes reached 0.7 to 1.3 GB/s on the EPYC.
  quoreg carries that load, at a p99 of 22 to 37 ms on the Xeon.
- **Relays and gateways cost the 200 nodes 11 of their 15 cores,** and the gateways' reads are the first to fall behind, with a quarter of the machine idle.
- **The generator is not the limit.** With merged requests and no Go client it takes 2.5 cores at 2M/s and 4 at 5M/s. It was not changed.
