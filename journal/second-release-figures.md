# Figures of release 0.2.0

This was the performance page of 25c1f7f.

**200 nodes carry 2 million operations per second, but their writes miss the goal of a p99 under 20 ms.** On a fleet,
the steady p99 was 13 to 20 ms for reads and 26 to 36 ms for writes. On two cores, batches reach about 6 times Valkey's
rate at that latency, and 3.8 times its peak rate. No run on this page found a wrong answer or a lost write.

The load is that of `quoreg bench`: open loop, 100-byte values, and three reads per write with a Zipf
exponent of 0.9. Latency counts from the scheduled send time, and "12 / 17" means reads / writes in ms. Servers have
default settings.

| Hardware | Description |
|---|---|
| One machine | A 32-core AMD EPYC virtual machine on a shared host, with one disk that completes 21,000 to 30,000 syncs per second. Other tenants evict the caches, so the same load has taken from 14 to 23 cores. |
| Fleet | Ten 8-core virtual machines for nodes, in five zones, and ten with a gateway and a generator each. User-space tunnels link them. Their round trip under load was 2 ms at p50 and 5 to 8 ms at p99, or 3 and 16 ms for the figures with †. |

*Stolen* cores are CPU time that the host gave to other virtual machines. A *dropped* operation waited 2 s for a free
connection of the generator, and counts as failed. That happens when writes take over 50 ms or reads over 40 ms for
long. † marks figures from commit `7be27d5` or before it, which have not been repeated.

## Five replicas on two cores

Five servers and the generator share two cores of one machine. The systems ran one at a time and alternately.
Load tests gives Valkey's configuration and its weaker guarantees.

```sh
cd bench && go run . --records 100000,1000000 --trial-duration 300ms --phase-duration 2s --scenarios throughput --systems SYSTEM
```

Each rate is a median and range, in thousands of operations per second at a p99 under 20 ms, followed by its ratio to
`valkey-pipelined`, or in the last row to `valkey-single`. The peak has no latency limit. **The ranges are wide, so each
ratio is uncertain by at least a quarter.** Other tenants lower Valkey's rate at 20 ms more than quoreg's, which raises
the ratios. On another host, Valkey reached 232,000 operations per second.

| Interface | `SYSTEM` | 100,000 records, six runs | Peak | 1 million records, three runs | `--name-size 100 --value-size 1000 --bursts`, one run |
|---|---|---|---|---|---|
| Valkey, pipelined | `valkey-pipelined` | 146 (117–208) | 373 | 83 (0–141) | 15 |
| `GetMany` and `PutMany` | `quoreg-batch` | 914 (764–1,740): 6.3 | 1,410 | 816 (550–973): 9.8 | 156: 10 |
| `GetAsync` and `PutAsync` | `quoreg-async` | 711 (385–1,370): 4.9 | 1,080 | 577 (560–911): 6.9 | 154: 10 |
| Gateway, pipelined | `gateway-pipelined` | 834 (184–1,320): 5.7 | 1,010 | 789 (593–791): 9.5 | 129: 8.7 |
| Blocking `Get` and `Put` | `quoreg-single` | 308 (30–479): 2.1 | 441 | 328 (309–352): 3.9 | 121: 8.2 |
| Valkey, one command per connection at a time | `valkey-single` | 17 (1–30) | 36 | 20 (12–23) | 10 |
| The gateway, used in that way | `gateway-single` | 39 (26–48): 2.3 | 41 | 38 (34–43): 1.9 | 20: 2.0 |

| Variant, three runs each | Result |
|---|---|
| Timestamped writes: `quoreg-batch-timestamps` and `gateway-pipelined-timestamps` | 956 (866–1,120) and 688 (620–767). Through the gateway they take 10% more CPU time than plain writes. |
| TLS: `quoreg-batch-tls` and `gateway-pipelined-tls` | 744 (589–764) and 438 (416–477). Through the gateway, TLS takes 24 to 31% more CPU time. |
| `--scenarios hot --rate 490000 --phase-duration 4s` | Beside one hot record, the write p99 of the others is 0.82 to 1.02 times its usual value. |
| `--scenarios idle --systems quoreg-single` | One caller's median Get takes 0.12–0.14 ms, and its Put 0.63–0.71 ms. |

With `--scenarios callers`, each caller waits for one reply before its next call. These are medians of three runs, in
thousands of reads / writes per second:

| Callers | Go client | Gateway | Valkey |
|---|---|---|---|
| 4 | 16 / 4.2 | 14 / 5.1 | 40 / 0.5 |
| 16 | 61 / 16 | 32 / 12 | 86 / 2.1 |
| 64 | 205 / 51 | 59 / 34 | 107 / 7.6 |

`--scenarios client-scaling,gateway-scaling,node-scaling --cores 0-31 --cores-per-job 32 --trial-duration 1s
--phase-duration 3s` gives one process 2 cores and then 8. These are single runs, in millions of operations per second:

| Data | Client | Gateway | Node |
|---|---|---|---|
| On the disk | 1.9 and 4.5 | 1.8 and 3.4 | 4.4 and 4.2 |
| `TMPDIR=/dev/shm` | 2.2 and 6.1 | 1.9 and 4.8 | 4.4 and 4.8 |

A node merges its writes on one thread. To use more cores, add groups.

## One machine

`quoreg bench acceptance` runs the acceptance test: TLS, 8 gateways, 2 million records, 3,500
connections and 2 million operations per second. A cell gives the p99 of one run, then the cores including the
generator's, and the stolen cores in parentheses. No operation failed unless the cell says so.

**The results depend on the host.** On a quiet one, the steady p99 has been as low as 12 / 17 for 200 nodes on tmpfs,
and 5.8 / 15 for 20 nodes on the disk, or 5.3 / 12 with 2 of 5 killed. With 3 to 7 stolen cores, 200 nodes on the disk
have failed 6 to 15% of their operations. †

| 200 nodes | On the disk | `--data-dir /dev/shm --warmup 10s` |
|---|---|---|
| Steady | 20 / 81, 21 (0.1) | 24 / 34, 22 (2.6) |
| 2 of 5 in every group paused | 30 / 37, 16 (0) | 25 / 38, 17 (3.5) |
| The next 5 s | 124 / 166 | 188 / 200 |
| 2 of 5 killed | 32 / 64, 17 (0) | 90 / 138, 18 (2.8) |
| The 5 s after their restart | 57 / 275 | 80 / 275 |

The disk limits writes: one commit per node and flush cycle would be 40,000 syncs per second, so
each node commits in every third cycle. On one machine, 80 processes that exit or resume together also take the CPU from
the others. On tmpfs, growing files in fresh memory disturb the first seconds, so that run has a longer warmup.

| Other runs, with `--duration 5s` | Result |
|---|---|
| `--rate 200000` | 15 / 38, 11 (2.6) |
| `--clients 8`: Go clients, single Puts | 5% failed, 22 (3.2) |
| `--nodes 20` | 21 / 34, 18 (5.3) |
| The same with 2 of 5 killed | 23 / 39, 17 (6.8) |
| `--no-tls --nodes 20 --clients 8 --mode batch --readers 128 --writers 64 --warmup 7s --rate 1e7` | 6.4 million per second and 26% failed, 21 (5.7). A quiet host carried all 10 million at 220 / 128, and 6 million at 30 / 39. † |

| Millions per second, on three hosts † | Quiet: no stolen cores | Busy: up to 5 | Overloaded: up to 19 |
|---|---|---|---|
| Twice the load: tmpfs and `--faults double --max-backlog 250ms` | 3.7 | 2.9 | 2.3 |
| Half of the cores: the same with `halve` | 2.0 | 1.6 | 1.6 |
| p99 in the second second after `halve` | 12 / 18 | 26 / 38 | 47 / 182 |
| `--records 200000 --rate 2000000 --duration 3s` | 1.99 | 1.94 | 1.63, with failures |
| The same with `--server-binary` of 0.1.0, all with failures | 1.38 | 1.04 | 0.89 |
| The same with that of commit `9625af7`, the baseline, all with failures | 0.62 | 0.49 | 0.35 |

## Fleet

These are three runs of the acceptance test on a fleet with 200 nodes and 2 million
operations per second (`--gateways 10 --writers 2000 --warmup 5s --faults pause,kill,cut,disk,wipe,hot`). Each fault
lasts 10 s. No operation failed.

| Phase | p50, range of the runs | p99, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Steady | 8–8.4 / 19–20 | 13 / 26 | 19 / 34 | 20 / 36 |
| 2 of 5 paused | 8.4–9.3 / 22–23 | 16 / 30 | 20 / 36 | 73 / 86 |
| The next 5 s | 8.5–9.1 / 19–20 | 15 / 27 | 19 / 34 | 22 / 38 |
| 2 of 5 killed | 8.7–9.5 / 22–24 | 16 / 30 | 19 / 36 | 25 / 43 |
| The 5 s after their restart | 9.4–11 / 21–23 | 17 / 34 | 22 / 40 | 23 / 42 |
| One zone cut off | 8.1–8.9 / 20–22 | 14 / 26 | 19 / 36 | 19 / 36 |
| Slow disks in one zone | 8–9 / 19–22 | 13 / 26 | 18 / 34 | 21 / 38 |
| One node wiped | 8.1–10 / 19–22 | 13 / 26 | 16 / 30 | 22 / 34 |
| One hot record | 8.1–9.9 / 19–22 | 15 / 28 | 18 / 34 | 25 / 41 |
| Stolen cores of 160 | | 0.7–2.2 | 2.3–3.4 | 2.1–5.5 |

With five members, an operation ignores the two slowest machines. With three it cannot, so on a network with a p99 of 16
ms, their failure has doubled the latency. †

No tested rate had a write p99 under 20 ms. On 6-core machines, 100,000 operations per second had a p99 of 18 / 30, and
10,000 had 13 / 21. This account of a pipeline of 50 writes is derived from the medians of that last run and of one at
the full load, whose p99 was 29 / 50: †

| Step | ms |
|---|---|
| Two network round trips | 5.4 |
| The generator, the gateway, the nodes' wakeups and one sync, with almost no load | 5.3 |
| Added by load to the query: waiting for the gateway's flush, the relay in both directions, and the slowest of about 30 groups | 5 |
| The same for the store | 5 |
| Waiting for the next commit (the remainder) | 5 |
| From the median to p99. The network's p99 alone adds 13 to a round trip. | 24 |

| Test, one run each † | Result |
|---|---|
| Power loss on two zones at the full load, without TLS | The rate did not change. |
| Power loss on all five | Service returned within 3 s of the restart, without an operator. No acknowledged write was lost. |
| `--nodes 1000 --faults pause`, on 25 and ten 6-core machines | No operation failed. p50 was 22 / 45 and p99 1,020 / 89. With 400 nodes paused, p99 was 580 / 106. |
| The same with `--records 20000000 --readers 9000 --writers 5000 --rate 5e6`, without a fault | 4.7 million per second, and 4% dropped. A run at 3 million lost 17% while the network's p99 was 134 ms. |

## Recovery and other operations

The first rows are from the quiet, the busy and the overloaded host, in that order, with `--nodes 20`: 500,000 records
per node, at the full load. †

| `--faults` | Seconds | p99 in the 5 s after the restart, or during the procedure |
|---|---|---|
| `kill`: 2 of 5 restart with their disks after 10 s | 2.6, 3.1, 2.6 | 9.5 / 20, 39 / 85, 20 / 36 |
| `empty`: the same without their data | 1.8, 2.2, 1.9 | 6.8 / 15, 22 / 38, 11 / 22 |
| `roll`: a rolling restart of every zone | 7.1, 8.2, 7.3 | 7 / 16, 19 / 32, 12 / 25 |
| `grow`: from 20 to 30 nodes | 3.2, 5.9, 4.1 | 20 / 24, 38 / 46, 25 / 32 |

| Measure | Result | Command |
|---|---|---|
| 80 of 200 nodes restart with 50,000 records each | Serving after 1.8–2.1 s on the fleet, and 3.9–4.5 s on one machine | `bench acceptance --faults kill` |
| Bytes received per byte of a member's records | 0.8–1.1 | The same |
| A third member restarts while two are paused, 200,000 records, 2 cores † | Outage of 0.43 s | `go test ./test/recovery -bench /paused -benchtime 1x` |
| One group with 1% of the values at 16 KiB and four at 1 MiB † | p99 of all operations 8.1–15 / 12–18 | `bench acceptance --faults none --nodes 5 --clients 1 --mode batch --readers 16 --writers 32 --records 100000 --rate 490000 --large-value-share 0.01 --max-size-records 4` |
| 20 million names created and deleted under a 64 MiB limit, beside 50,000 operations per second, on 4 cores † | p99 7.2 / 17.6. In each tenth of the run, the table peaked at 39–41 MiB and the disk at 80–85 MiB. | `go test ./test/reclamation -run '^$' -bench Churn -benchtime 1x -timeout 30m` |
| `import` of 2 million records on 2 cores † | 9.1 s | `scripts/time-bulk-commands` |

One run with 20 million names (`cd bench && go run . --scenarios operations --records 20000000 --cores 0-31
--cores-per-job 32`):

| | Go client | Gateway | Command |
|---|---|---|---|
| Create, Lookup and Delete from 256 callers, thousands per second | 112, 411, 116 | 34, 50, 31 | 22–25 ms per call |
| Scan of all names | 11 s | 26 s | 27 s |
| `backup` and `restore`, timed separately | | | 17 s and 28 s |

## Sizing

CPU time has a part per operation, a part per wakeup of a node, and a part per frame. `R` is millions of operations per
second, and `G` the number of gateways. `W` is the number of nodes divided by the flush interval in ms, which is 5 with
25 or more nodes per relay, and about 2.5 otherwise. The coefficients come from the fleet's 200 nodes at two rates. The
next two columns are predictions, with the measurements in parentheses.

| Cores | Model | 1,000 nodes, `R` = 2 | `R` = 4.7 | 20 million drivers: `R` = 20, 1,000 nodes, 100 gateways |
|---|---|---|---|---|
| Nodes | `1.85 R + 0.135 W` | 31 (35) | 36 (42) | 64 |
| Relays | `R + 0.005 G W` | 12 (11) | 15 (13) | 120 |
| Gateways | `3 R + 0.005 G W` | 16 (13) | 24 (20) | 160 |

Every run had ten gateways, so the growth with `G` is assumed. Provide at least twice these cores: on one machine, the
tail grows quickly once over 60% of the cores are busy.

- **Use the fewest groups whose recovery time you accept.** 20 nodes carry 2 million drivers with less CPU time and
  lower latency than 200.
- **Put at most 20 nodes on one disk,** unless it syncs in under 0.6 ms while all of them write.
- **Run a gateway on each worker machine, and nodes through `quoreg nodes`** (Deployment).
- **Allow for 200 ms of requests in flight,** such as 2,000 pipelines of 50 for 500,000 writes per second. With too few
  connections, a short stall leaves a backlog that takes seconds to drain.
- **With many gateways, divide ingest by name hash.** Send a name to gateway `xxhash64(name) * G >> 64`, with seed 0.
  `init` gives each group one range of hashes, so each gateway then writes to `1/G` of the groups. Any gateway serves
  any name correctly, so fail over to the next one.
- **Memory and disk:** allow 26 MB per node, and 210 bytes of memory and 430 bytes of disk per replica of a record. Live
  data may fill only 45% of a node's disk limit (Storage).
- **Network:** by the frame formats, a read moves about 265 bytes and a write 930.
