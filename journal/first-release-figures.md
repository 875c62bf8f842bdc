# Measurements of release 0.1.0

This was the performance page of 3c3427a, which also has its plots.

Unless a row says otherwise, the load is that of [`quoreg bench`](../docs/internals/bench.md): open loop, 100-byte values, three reads per
write with a Zipf exponent of 0.9, latency from the scheduled send time. Every run checks its answers and reads back every
record. None found a wrong answer. "646 (613–718)" is the median and range of three runs.

| Hardware | Description |
|---|---|
| A | A 32-core AMD EPYC (family 25) virtual machine with one virtual disk, on a shared host |
| B | A 2-core AMD EPYC (family 26) virtual machine, on a shared host |
| C | 31 AMD EPYC (family 26) virtual machines: ten with 6 cores for nodes, eight with 5 for read gateways, five with 4 for ingest gateways, eight with 3 for generators. User-space tunnels link them. A plain TCP echo takes 2 ms when idle; at 20,000 requests per second to 30 machines, its p50 is 5 to 10 ms and its p99 15 to 28 ms. |
| D | A 32-core AMD EPYC (family 26) virtual machine on a shared host. Its one disk completes about 23,000 syncs per second. |

## Five replicas on two cores

Five servers and the generator share two cores of A. The eight jobs ran at once on separate cores and shared the disk,
which adds noise to every system's tail. Valkey 9.1 and etcd 3.7 each got the best of several client configurations;
[Load tests](../docs/internals/bench.md) gives those and their guarantees. The generator runs with `GOGC=400` for all systems.

```sh
cd bench && go run . --scenarios throughput --trial-duration 1s --phase-duration 5s --cores 0-1,4-5,8-9,12-13,16-17,20-21,24-25,28-29
```

Thousands of operations per second:

| System | p99 < 20 ms, 100,000 records | p99 < 20 ms, 1 million | Peak, 100,000 | Peak, 1 million |
|---|---|---|---|---|
| `GetMany` and `PutMany` | 739 (0–859) | 746 (744–747) | 1,170 (1,160–1,440) | 1,030 (768–1,190) |
| The same with TLS | 558 (53–640) | 644 (557–801) | 1,070 (919–1,240) | 883 (588–944) |
| Single `Get` and `Put` | 173 (0–204) | 232 (185–253) | 280 (244–288) | 286 (222–305) |
| Gateway, pipelined | 543 (270–711) | 668 (377–814) | 908 (800–1,000) | 923 (556–928) |
| Gateway, unpipelined | 26.9 (19.9–29.2) | 26.3 (23.1–30.8) | 32.2 (31.3–34.5) | 36.4 (24.1–37.3) |
| Valkey, pipelined | 167 (50–190) | 187 (134–193) | 319 (266–364) | 290 (238–365) |
| Valkey, unpipelined | 15.8 (3.2–18.1) | 23.4 (11.2–24.1) | 33.0 (29.9–36.6) | 33.9 (31.0–34.6) |
| etcd, batched | 4.5 (1.5–8.2) | 7.8 (1.3–8.2) | 66.8 (53.7–69.2) | 45.6 (43.6–70.0) |

In one run with 100,000 records, seven of the eight systems sustained half their usual rate or less, at normal peaks. A 0
means that no tested rate kept p99 under 20 ms.

| Ratio of medians | 100,000 records | 1 million | Goal |
|---|---|---|---|
| Batches to Valkey, at p99 < 20 ms | 4.4 | 3.99 | 4 |
| Batches to Valkey, peak | 3.7 | 3.6 | 2 |
| Batches to etcd, peak | 18 | 23 | 25 |
| Single calls to pipelined Valkey, at p99 < 20 ms | 1.0 | 1.2 | 2 |
| Gateway to Valkey, pipelined | 3.3 | 3.6 | 2 |
| Gateway to Valkey, unpipelined | 1.7 | 1.1 | 1 |
| TLS to plain, at p99 < 20 ms and at the peak | 0.76, 0.91 | 0.86, 0.86 | 0.85 |

At these rates at least 99.7% of the Go client's reads take one round trip.

The plots are from one run on B, one system at a time (`go run . --scenarios pause-leader --records 100000`). The first
shows the trials of the rate search. In the second, each system runs at 70% of the rate that it sustained while two
members, including the leader or primary, pause for 10 s. The longest gap in completions was 20 ms for quoreg, 2.0 s for
etcd and 10 s for Valkey, which has no failover here. Valkey sustained far less on B than in the table above.



### Faults and unusual traffic

On two cores of A with up to eight jobs sharing the disk, at 490,000 operations per second. That is 76% of the first rate
above with 100,000 records, and 66% with 1 million. Each cell is the range of three runs of
`go run . --systems quoreg-batch --rate 490000 --scenarios NAME`. No operation failed.

| 2 of 5 members, for 10 s | Read p99 in the fault, ms | Write p99 | Read p99 until 5 s after recovery | Write p99 | Longest gap | Seconds to serve |
|---|---|---|---|---|---|---|
| `pause` | 7.6–8.1 | 9.2–10.6 | 7.3–8.6 | 11.0–11.6 | 15–28 | 0.1 |
| `partition` | 14.0–19.8 | 16.8–25.0 | 6.1–6.4 | 8.5–8.8 | 22–35 | 0 |
| `kill` | 7.0–7.8 | 8.7–10.2 | 12.6–15.8 | 17.2–24.5 | 24–28 | 1.1–1.4 |
| `wipe` | 7.2–8.1 | 8.6–11.0 | 9.9–15.0 | 12.2–17.2 | 24–40 | 1.3–1.7 |
| `kill`, 1 million records | 9.4–26.0 | 17.2–24.0 | 13.0–24.0 | 32.5–39.0 | 30–39 | 15–16 |
| `wipe`, 1 million records | 8.7–19.6 | 21.5–23.0 | 9.5–12.0 | 15.6–19.4 | 25–36 | 11–12 |

Recovery yields to client traffic, so it takes longer under load. In the seconds before the faults, while all jobs were
still filling the disk, p99 was 11 to 320 ms.

| Scenario | Result |
|---|---|
| `idle`: one caller, p50 | Get 0.13–0.15 ms and Put 1.2 ms; with 5 ms between calls, 0.27–0.30 ms and 1.1–1.3 ms |
| `hot`: one record with half of the reads and 8 writers | Other records' read p99 is 6.2–7.5 ms, against 6.7–8.3 without it. Their write p99 is 28–36 ms, against 10–16, while the `large` and `overload` jobs used the same disk. |
| `large`: 1% at 16 KiB, some at 1 MiB | Small values' p99 is 17–37 ms for reads and 22–43 ms for writes |
| `overload`: twice the peak | Goodput is 98% (83–105) of the peak, and p99 is under 8 ms from 1 s afterwards. The largest node uses 72 MB, and the generator with its client 1.2 GB. |
| `node`: 1 million records | 231–254 MB of RSS, 430 MB of disk, serving 0.8–0.9 s after a restart without load |

### Other operations

Medians with 100,000 and 1 million names (`--scenarios client-operations,gateway-operations,cli-operations`):

| | Create, p50 in ms | Lookup | Delete | Whole Scan, seconds |
|---|---|---|---|---|
| Go client | 1.4, 1.0 | 0.16, 0.18 | 1.0, 1.1 | 0.24, 2.5 |
| Gateway | 1.5, 1.1 | 0.33, 0.36 | 1.6, 1.1 | 0.40, 3.5 |
| Command line, with process start | 29, 35 | 25, 24 | 26, 25 | 0.66, 9.2 |

## One 32-core machine

Nodes (`GOMAXPROCS=1`) and one generator with one client share A, with 2 million records.

| Load | Result | At the tag `baseline` |
|---|---|---|
| 2 groups, `quoreg bench --records 2000000 --duration 5m --warmup 15s`, one run | 2 million operations per second, no errors; p99 5.6 ms for reads and 9.5 ms for writes | |
| The same for 6 s right after the preload: write p99 | 36 ms (12–156) | 1,040 ms (15–1,880) |
| The same: CPU of client and nodes per operation | 8.6 us (8.6–8.7) | 11.6 us (10.5–11.7) |
| 4 groups, `--mode batch --rate 7000000`: millions completed per second | 5.6 (5.2–5.7) | 5.1 (4.7–6.2) |
| The same: cores used by nodes | 7.0 (7.0–7.3) | 9.5 (9.3–10.2) |

At 5 million operations per second p99 is 200 ms or more.

More cores give these closed-loop rates (`--mode batch --rate 1e9`), in millions per second:

| Cores for | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| One client, with ten nodes on other cores of D | | 1.8 (1.7–1.8) | 2.3 (2.2–3.4) | 2.6 (2.3–2.7) |
| Each of three nodes on D, 30 reads per write | 4.9 (4.2–5.6) | 6.9 (6.8–7.9) | 10.3 (9.3–12.2) | |
| The same, 3 reads per write | 3.3 (3.3–4.6) | 4.8 (4.1–5.3) | 4.4 (4.2–5.9) | |
| One gateway, its five nodes and the generator on A, one run | | 0.64 | 0.87 | 1.37 |

Growing from one group to three and back with 1 million records, at 20,000 operations per second with 2 nodes killed
(`go test ./test/admin -run '^$' -bench Resize -benchtime 1x`, three runs) takes 25 and 32 s at the default
`--rate-limit` of 4 MiB, and no operation fails. Read p99 is 6.8–10.3 ms, and write p99 9.6–18.1 ms.

## Thousands of connections on one machine

These runs have the clients of the [acceptance test](../docs/internals/acceptance.md) and fewer nodes, all on D: TLS, requests
for about 20 names, pipelines of at most 50 writes, and one record with 10,000 reads per second. Each cell is the range of
p99 in ms over three runs, for reads / writes. No operation failed in them.

| | A quarter of the test | Its full load on 20 nodes |
|---|---|---|
| Operations per second, nodes | 500,000, 50 | 2 million, 20 |
| Read and ingest connections | 750, 25 | 3,000, 100 |
| Read and ingest gateways, `--batch-interval` | 2, 2, `3ms` | 4, 4, `2ms` |
| Steady | 5.7–8.1 / 10–17 | 4.9–14 / 5.5–56 |
| 2 of 5 in every group paused for 10 s | 5.7–7.5 / 7.8–12 | 5.8–16 / 7.2–28 |
| The 5 s after that | 5.8–10 / 8.3–17 | 6.1–28 / 6.0–23 |
| One zone cut off for 10 s | 5.8–7.3 / 8.6–11 | 6.1–15 / 6.6–21 |
| The 5 s after that | 5.5–7.8 / 7.9–11 | 5.9–13 / 6.6–16 |
| 2 of 5 killed for 10 s | 5.5–7.2 / 7.4–9.5 | 7.3–16 / 8.5–31 |
| The 5 s after their restart | 5.5–9.7 / 32–112 | 10–59 / 255–1,440 |
| The next 15 s | 5.6–7.7 / 9.0–21 | 14–19 / 31–1,860 |
| One node wiped for 10 s, records of its group | 5.4–7.5 / 8.5–58 | 9.0–15 / 22–134 |
| The 5 s after its restart | 5.4–7.4 / 8.4–9.0 | 6.7–12 / 7.4–15 |
| The hot record, whole run | 5.6–7.7 / 8.4–11 | 8.9–22 / 12–75 |
| Frames and us of CPU per operation | 0.095, 23–32 | 0.022, 9–12 |

- Restarting members share the one disk with the others. With their data in memory, write p99 on 20 nodes in the 5 s after
  the restart was 31 ms (one run).
- Four further runs lost 2 to 12 cores to other tenants of the host, against under 1 in these; two of them also used BBR.
  Their steady write p99 was 100 ms or more, and three dropped writes because the ingest connections fell behind.
- 200 nodes do not fit D. They need more syncs than its disk completes, and 25 or more cores.

## 200 nodes

**A p99 under 20 ms has not been shown on 200 nodes.** The network of C reaches that limit by itself, and a write crosses it
three times.

Each column is one run of the [acceptance test](../docs/internals/acceptance.md) on C at 2 million operations per second, with p50 and p99 in
ms. They used 800 and 480 ingest connections, because 100 pipelines of 50 need a write latency under 10 ms.

| Phase | 200 nodes, reads | Writes | 20 nodes, reads | Writes |
|---|---|---|---|---|
| `--batch-interval` | `8ms` | `4ms` | `2ms` | `2ms` |
| Steady | 23, 47 | 33, 70 | 15, 32 | 19, 74 |
| The hot record, steady | 27, 50 | 27, 53 | 16, 30 | 18, 41 |
| 2 of 5 in every group paused for 10 s | 44, 410 | 50, 118 | 15, 31 | 23, 78 |
| The 5 s after that | 188, 950 | 44, 112 | 15, 45 | 20, 60 |
| The same killed for 10 s | 60, 510 | 53, 138 | 15, 38 | 25, 148 |
| The 10 s after their restart | 740, 1,720 | 63, 780 | 16, 35 | 26, 106 |
| One node wiped, records of its group | 25, 51 | 59, 112 | See below | |
| The 10 s after its restart | 26, 55 | 51, 84 | 14, 34 | 25, 192 |
| One zone cut off for 10 s | 26, 61 | 35, 81 | 13, 29 | 21, 51 |
| The 5 s after that | 24, 51 | 32, 71 | 12, 27 | 21, 61 |
| One machine's disk limited to 100 operations per second | 25, 52 | 32, 72 | 12, 30 | 23, 63 |

On 200 nodes no operation failed. They took 0.10 request frames and 17.9 us of CPU per operation: 14.9 cores in nodes, 15.3
in gateways and 5.6 in generators. The tunnels took another 18. Above 40 ms per request, 3,000 connections no longer carry
the reads, and their backlog causes the largest figures. On 50 smaller machines steady p99 was 79 and 87 ms, and the
generators dropped 890,000 operations from that backlog.

The 20 nodes took 0.034 frames and 14.1 us. Their recovery took 16 to 18 s, so the wipe after 15 s was a third failure in
its group. That group had no quorum for 2.3 s, and 450,000 operations failed.

The following two results are from a cluster of 20 machines with the same tunnels.

After a power loss on all 200 nodes at 500,000 operations per second, service returned within 3 s of their start, with no
operator action, no untrusted disk and no lost write.

At 20,000 operations per second (one run each):

| Access | Read p99, groups of 20 | Read p99, single names | Cores | Frames per operation |
|---|---|---|---|---|
| 8 gateways | 23 ms | 26 ms | 15, 19 | 3.7, 4.2 |
| 20 Go clients | 435 ms | 220 ms | 13, 14 | 3.8, 4.2 |

## 1,000 nodes

All with TLS, one run each. The load is 100,000 operations per second on C, with batch intervals of `40ms` for reads and
`20ms` for writes.

| Measure | Result |
|---|---|
| `init`, `status`, a new client's first read | 3.5 s, 1.5 s, 0.10 s on C; 2.1 s, 0.4 s, 0.06 s on D |
| An idle, empty node on D, over 60 s from 105 s after `init` | 20 MB of RSS, 1.2 MB of disk, 0.07% of a core |
| Steady: read and write p99 | 72 and 56 ms |
| 400 nodes paused; the 5 s after that | 136 and 148 ms; 360 and 455 ms; no errors |
| 400 nodes killed; their restart | 138 and 142 ms; 235 and 355 ms; no errors |
| Power loss on 400 nodes | 132 and 144 ms, no errors |
| Power loss on all | No lost write. Service returned 7 s after their start, without an operator. |

## Sizing

The cost is mostly per frame. In each batch interval, a gateway sends 3 frames to every group that it reads, and 8 to
every group that it writes. The recommended deployment follows from that:

- **Put small workers behind few gateways,** and give ingest its own.
- **Divide ingest by name hash.** With `N` ingest gateways, send a name to number `xxhash64(name) * N >> 64`, with seed 0.
  `init` gives each group one range of hashes, so each gateway then writes to `1/N` of the groups. Groups added later
  span several ranges. Any gateway serves any name correctly, so fail over to the next one.
- **Use the fewest groups whose recovery time you accept.** At the same load 20 nodes use 9 cores and 200 use 15, but
  each of the 20 has ten times the records to recover.
- **Allow for 50 ms of requests in flight:** 500 pipelines of 50 for 500,000 writes per second. With only 10 ms, a short
  stall leaves a backlog that takes seconds to drain.

| | 2 million drivers, 20 nodes | 2 million drivers, 200 nodes | 20 million drivers |
|---|---|---|---|
| Node cores | 9 (measured) | 15 (measured) | 150 or fewer (projected) |
| Gateway cores | 13 (measured) | 15 (measured) | 150 (projected) |
| Memory of all nodes | 3.2 GB (measured on one machine of ten) | 8.6 GB (the same) | 43 GB on 1,000 nodes (projected) |
| Disk of all nodes | 5 GB (measured on one machine of ten) | 5 GB (the same) | 43 GB (projected) |
| Disk writes of all nodes | 0.5 GB/s (projected) | 0.5 GB/s (projected) | 5 GB/s (projected) |
| Network between gateways and nodes | 7 Gbit/s (projected) | 7 Gbit/s (projected) | 70 Gbit/s (projected) |

The projections are linear: 22 MB per node, and 210 bytes of memory and 430 bytes of disk per replica of a record. From
the frame formats, a read moves about 265 bytes and a write 930. Provide twice the cores, because three members answer
all queries while two are down. Live data may fill only 45% of a node's disk limit ([Storage](../docs/internals/storage.md)).
