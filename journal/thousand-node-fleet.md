# 1,000 nodes at 10 million operations per second

## The questions

Written before the runs. One machine carries a fifth of this load, and its five hosts form one host set, so it cannot say:

1. Do 1,000 nodes on 50 machines, with 20 million records, 100 gateways and 30,000 connections, fail an operation in the steady state, through the loss of a zone or in a rolling restart?
2. Are their medians within twice those of 200 nodes on ten of the same machines, with the same load per machine? Each gateway then has 10 relays instead of 50.
3. Why did a rolling restart of ten machines raise the median read to 1 s (`fleet-packets.md`)?

50 machines of nodes and 50 workers are the fewest whose tunnels carry the bytes.

## The first run failed 6% of the operations

The machines had 8 cores for 20 nodes, or 6 for two gateways and a generator, all on AMD EPYC hosts that stole 55 to 86 of the 700 cores. Opening a connection took
3.9 ms at p50, and 24 to 35 at p99.

```sh
quoreg bench acceptance --nodes 1000 --gateways 100 --regions 2000 --records 20000000 --rate 10000000 --readers 24000 --writers 6000 \
  --warmup 6s --duration 7s --fault-duration 8s --faults pause,kill,cut,roll
```

16 of the 50 workers dropped operations. I had blamed such failures on stolen cores before (`fleet-packets.md`), but five of these workers lost under a quarter of a core when
the run began. The seconds of one showed the cause: its gateways used 0.7 cores instead of 1.0 and sent half of the bytes, while commands waited 465 ms for a lease.
**The window of `gateway-fairness.md` was the limit.** It allows 1.25 times the latency without load, plus 3 ms. On these machines a healthy gateway has twice that latency, because its batches grow with
the load. One slow second restricted the only user, the window settled below the offered load, and the backlog kept it restricted. A worker that lost half of its CPU time completed a sixth of its load.

| Change | In the model of `fairshare`, whose latency rises with the load | On the fleet |
|---|---|---|
| None | 0.57 of the capacity | 41.8 million of 750 million failed |
| A single user's small requests are never restricted | Over 0.9 | |
| Plus: beside a second user, a backlog may regain its earlier throughput | A load of 0.70 gets 0.55 before, and all of it after | 24,000 failed, all in one pause on a worker that lost 3 of its 6 cores |
| Instead: small requests may always have the latency of a standing queue | The same user's probes had a p99 of 51 ms instead of under 20. Rejected. | |

The generator has one user, so only the first change acts on the fleet. `BenchmarkFairness` ran twice per build with four loads on a busy machine. The probes' write p99 was 9–10 ms before and 11–14 after beside one
pipeline of `SET`s, 12–13 and 13–14 beside 16, 112–122 and 102–108 beside 8,000 single `GET`s, and 79–87 and 71–160 beside 4,000 `MGET`s.

That also answers the third question, as far as two runs can: during `roll`, the read median was 16 ms and the p99 73.

## Where the time goes

These are from the steady phase of a later run with 55 stolen cores. The machines were 43% busy, so requests mostly wait: for a flush, for a tunnel, or for a stolen core.

| p50 / p99, ms | Read | Write | Role | Cores: user, kernel |
|---|---|---|---|---|
| Input and reply | 0.8 / 8 | 0.7 / 8 | Nodes | 23, 7 |
| Waiting for the flush | 3.1 / 15 | 3.2 / 15 | Relays | 28, 22 |
| Query, of which the network's floor is 3.9 / 25 | 5.9 / 20 | 8.0 / 25 | Gateways | 32, 18 |
| Store, of which the commit is 2.5 / 15 | | 20 / 43 | Generators | 17, 16 |
| In all | 12 / 36 | 35 / 78 | Tunnels | 56 in all |

The limit is one round trip for a read and two and a commit for a write: 4 and 10 ms. The slowest workers were those with the most stolen time: 5 / 19 ms at the median with none, and 60 / 215 with 3 cores.
A pipeline of writes needs most of the ten host sets, so in a pause it twice waits for the slowest of about 30 machines.

The largest items that the product controls are the waits that save packets. ebd10e8 has switches for them. Each row is one run.

| | Packets/s from a worker | Network p50 | Reads | Writes | Writes in the pause | Stolen |
|---|---|---|---|---|---|---|
| **Unchanged** | 14,600 | 3.9 | 12 / 36 | 35 / 78 | 75 / 196 | 55 |
| No held replies | 14,700 | 5.0 | 14 / 44 | 36 / 78 | 142 / 2,100 | 69 |
| A third of the wait for a queue | 16,800 | 5.2 | 13 / 65 | 38 / 160 | 77 / 630 | 60 |
| Both | 17,600 | 6.3 | 15 / 51 | 40 / 96 | 89 / 285 | 63 |

What a request saves before the flush, it loses in the tunnel, so nothing changed.

## A question for 200 machines

Written before the runs. The runs of `fleet-packets.md` on 200 one-core machines had that window too, and never measured what a request for 20 names takes there without load. Does the corrected gateway
fail an operation in a pause, with and without hash tags? How far are its medians from that floor? Only that shape has a tunnel with 200 peers.

## The answer on 200 machines

Each row is one run of fd2b492 or release 0.4.0, with `--gateways 10 --readers 12000 --writers 4000`, in this order. The hosts stole 6 to 12 of the 260 cores. No operation failed in any run.

| | Network p50 / p99 | Reads | Writes | Reads, 2 of 5 paused | Writes | Cores: nodes and relays, gateways | Packets per operation |
|---|---|---|---|---|---|---|---|
| Now | 5.8 / 20 | 36 / 79 | 56 / 118 | 28 / 89 | 58 / 148 | 33, 9.0 | 0.18 |
| Now, at 1% of the load | 3.3 / 12 | 9.6 / 28 | 15 / 40 | 11 / 54 | 16 / 56 | 15, 3.4 | 12 |
| 0.4.0 | 6.5 / 35 | 30 / 1,480 | 64 / 1,100 | 26 / 99 | 67 / 210 | 51, 12 | 0.16 |
| Now, `--regions 400` | 4.2 / 13 | 20 / 49 | 38 / 82 | 18 / 59 | 44 / 205 | 29, 8.0 | 0.15 |
| 0.4.0, `--regions 400` | 4.5 / 22 | 17 / 69 | 42 / 162 | 16 / 54 | 52 / 152 | 47, 11 | 0.15 |
| Now, `--divide-writes` | 5.3 / 16 | 34 / 81 | 59 / 138 | 35 / 116 | 65 / 172 | 13, 9.1 | 0.24, with the generators' |

The goal was half of the medians and cores of 0.4.0. The cores are two thirds, or a third with divided writes, where each node syncs for one gateway instead of ten. The read median is a fifth worse, and the
write median a tenth better. At 1% of the load, a read already takes a third of the 30 ms.

| A median read | Input | Waiting for the flush | Query | Reply |
|---|---|---|---|---|
| 1% of the load | 0.1 | 1.6 | 6.7 | 0.2 |
| The full load | 1.6 | 8.7 | 19 | 4.3 |

A flush writes to about 160 sockets, which I estimated at 4 ms, on the thread that also serves the clients. I expected other threads to remove the input and reply stages, and part of the query.
c5bdb00 has the switches. The cells are the medians of the five workers that lost least time, in one run each.

| | Read | Write | Input, flush, query, reply |
|---|---|---|---|
| Unchanged, first and last | 32, 30 | 48, 46 | 1.1, 7.9, 15, 3.3 |
| One other goroutine writes the sockets | 31 | 49 | 0.9, 9.2, 17, 1.9 |
| Two do | 32 | 51 | 1.1, 8.7, 17, 2.1 |
| The dispatcher never owns the event loop | 28 | 44 | 1.2, 7.8, 14, 2.6 |
| That, and one other goroutine | 30 | 46 | 1.4, 8.3, 16, 1.7 |

The time only moves between the stages. A worker's tunnel takes 0.53 cores in each case, in bursts of one flush, and the next flush waits for the last reply. None is in the product.
What stands in the way is one packet per node and flush through a single-threaded tunnel: about 15 us each, or 8 ms for the packets of one round.

## The questions for the release

Written before the runs. The gateway's threads and its window have changed since, and each figure above is from one run. Does the release fail an operation on the same two shapes, 1,000 nodes on 50 machines
and 200 on ten? How do its medians, tails and cores on ten machines compare with the prototype's, when both take turns on each of five such fleets?

## The release on busier machines

These machines lost 74 to 133 of 700 cores, some of them over half of theirs. The build is 6db7ce68. No answer was wrong, and every record was read back.

**1,000 nodes failed 1.8% of the operations,** seven eighths of them in the generators' backlog. The medians were 17 and 52 ms while 133 cores were stolen, and 13 and 36 at best. The workers that lost over 2 cores, 12 of 50, had 93% of the failures.
Another 19 failed only in and just after `pause` and `kill`, some with under 0.1 stolen cores. With two zones down, a group needs its slowest remaining machine, and the worker's 120 writing connections keep up only below 120 ms.
The rolling restart took 29 s, and 26 s in the second run above. Both exceed the 24 s of its phase, so the test calls those runs' checks incomplete.

Five fleets of ten such machines then took turns with each system. The cells are the medians of five runs, with 9 to 29 of 140 cores stolen.

| | Reads | Writes | p50, 2 of 5 paused | Server cores | Runs with failures |
|---|---|---|---|---|---|
| The release | 8.4 / 72 | 20 / 84 | 9.4, 27 | 21.3 | 3 |
| The prototype | 5.4 / 400 | 14 / 122 | 7.5, 18 | 16.6 | 2 |
| 0.4.0 | 8.6 / 395 | 27 / 126 | 20, 62 | 41 | 3 |
| The release with a fifth of the shape of 1,000 nodes | 6.6 / 37 | 20 / 91 | 18, 77 | 25.5 | 2 |

The medians are 1.56 and 1.43 times the prototype's, and the cores 1.28 times. On the first, quieter machines, two runs had 8.6–9.8 and 19–20 ms on 21.3–21.6 cores, against 5.3–7.1 and 14–19 on 17.0–17.7 in three of the
prototype. A third of the release was lost to a timeout of my script. The shape with hash tags had 6.4–8.6 and 18–22 there, so the two corrected runs of 1,000 nodes had 1.6 to 1.9 and 1.8 to 2.2 times its medians. Here they have 2.6 times.

Each fleet then ran seven faults. One failed no operation, and the others 0.2%, 1.7%, 3.3% and 8.7%, all in the backlog. The worst completed only half of the load while two zones were killed. One of its machines had lost 3.7 of 8
cores when the run began, and I did not trace it further. **So "no failed operation" is not shown on these machines,** for any of the three systems.

### What stands in the way

- **A stolen machine is a third fault.** Nothing can route around it while two zones are down.
- **The read median on ten machines.** A query takes 5.2 ms on a network whose median is 2.8, because it waits for the slowest of six hosts. Asking all five hosts of a set gave 8.0 ms instead of 8.3 (`fleet-packets.md`).
