# Fleets, and packets per operation

## First questions

Written before the runs. On one machine, the host data path has a write p99 of 13 ms on 13 cores. Loopback has no cost per packet worth counting, and all nodes
share one disk, so that machine cannot say:

1. On ten machines with 20 nodes each and ten workers, are the medians and the server cores within 1.3 times those of the prototype that the design follows? Does
   any fault fail an operation? Release 0.4.0 and the prototype run alternately on the same machines.
2. What limits a worker that talks to 200 nodes without relays: packets or bytes? The same machines answer that with `--no-relay` and one worker at a tenth of
   the load, before 200 machines are borrowed.

Ten machines are the fewest whose tunnels carry the bytes (`fleet.md`).

## Second question

Written before the runs. With 200 nodes on ten machines, 20 connections share each tunnel and each disk, and a node serves one worker instead of ten. So that shape cannot say what
one-core machines with one node each gain from narrower queries, held replies and deferred stores, or what each costs them in CPU time. That needs 200 such machines and ten workers.

## Ten machines with 20 nodes each

Ten 8-core machines ran the nodes, and ten 6-core ones a gateway and a generator each, with TLS. Each cell is one run: p50 / p99 in ms. Opening a connection took 2.1 to 3.1 ms
at p50 and 7 to 26 at p99. The hosts stole 8 to 23 cores, which decides the tails.

| System | Reads | Writes | Reads, 2 of 5 paused | Writes | Server cores | Stolen |
|---|---|---|---|---|---|---|
| Before `distance.md` | 8.1 / 24 | 18 / 41 | 9.9 / 138 | 30 / 114 | 22.4 | 8 |
| | 8.1 / 23 | 19 / 57 | 205 / 820 | 112 / 370 | 22.0 | 14 |
| | 8.0 / 24 | 18 / 50 | 46 / 290 | 90 / 250 | 22.6 | 8 |
| With fewer sources of values in a pause | 8.3 / 19 | 21 / 38 | 9.6 / 32 | 32 / 62 | 22.1 | 8 |
| That, with `--commit-interval 3ms` | 8.7 / 37 | 22 / 82 | 9.2 / 32 | 28 / 81 | 20.6 | 12 |
| That, without narrow queries | 8.0 / 22 | 19 / 42 | 7.9 / 27 | 22 / 59 | 24 | 9 |
| The prototype | 6.3 / failed | 17 / 580 | 174 / failed | 104 / 190 | 16.0 | 16 |
| | 7.5 / 60 | 21 / 74 | 27 / 305 | 64 / 188 | 16.1 | 20 |
| | 5.4 / 174 | 16 / 87 | 9.1 / 160 | 26 / 162 | 16.6 | 10 |
| Release 0.4.0 | 10 / 31 | 32 / 67 | 19 / 116 | 62 / 152 | 42 | 14 |

Two more runs of 0.4.0 were lost to a timeout of my script. The read median is 1.3 times the prototype's, the write median 1.1 to 1.2 times, and the cores 1.37 times. With the tunnels,
the machines were equally busy, at 45 cores each, because the prototype sends 2.5 times the reply bytes and 1.7 times the packets.

| A median write in the fourth row | ms | Cores | User, kernel |
|---|---|---|---|
| Input and reply at the gateway | 0.7 | Nodes | 4.3, 1.4 |
| Waiting for the flush | 1.2 | Relays | 4.5, 4.3 |
| Query, of which the network's floor is 2.1 | 4.8 | Gateways | 4.8, 2.7 |
| Store, of which the commit is 1.9 | 12 | Tunnels | 7.8 in all |

The split of the cores is from the runs next to it. A relay spends 28% in its log task, a quarter of that on the two `statx` calls of a commit, 27% on frames, 15% on socket writes
and 11% on waking nodes. It runs 500 cycles per second for its 20 nodes, which is twice the rate per node of a host with 40.

One run of seven faults met 7 to 22 stolen cores. Eight workers failed no operation. Two, which lost over 2 of their cores, dropped 1.2 million between them. During `roll` the read
median of every worker reached about 1 s for 2 to 3 s at a time, twice. Queries then took 17 / 116 ms, and a worker's 300 reading connections keep up only below 40 ms. I did not find why they took that long.

## Packets without relays

One worker at a tenth of the load used the same ten machines with `--no-relay`. The switches are in f926a21, which has no tests.

- *Three:* queries go to the three preferred members. A cluster of five or more groups asked all five, as if it had relays.
- *Held:* a node keeps a store's reply until it answers the next query, which also saves the TCP acknowledgement of a second reply.
- *Deferred:* the other two members get their stores with every third or fourth flush.
- *Spaced:* only every second flush has stores.

| | Packets per operation | Reads | Writes | Node cores |
|---|---|---|---|---|
| Before | 0.26 | 23 / 44 | 34 / 58 | 9.4 |
| Three, held | 0.15 | 26 / 47 | 48 / 78 | 8.7 |
| Three, deferred | 0.21 | 24 / 44 | 43 / 68 | 7.4 |
| Three, held, deferred | 0.14 | 20 / 45 | 42 / 80 | 8.5 |
| All four | 0.14 | 18 / 40 | 48 / 89 | 5.2 |

I expected the latency to follow the packets. It did not: a packet costs the worker's tunnel only about 5 us, and its bytes take 0.3 cores in any case.

## 200 machines with one node each

They had one core each. Opening a connection took 5 to 7 ms at p50 and 30 to 134 at p99, and the hosts stole 20 to 43 cores. Two or three workers lost over 1.5 cores in most runs, fell behind and
dropped operations, whatever the build. So the latencies are the medians of the five workers that lost least. Each row is one run.

| | Packets per operation | Reads, writes | Of a read: flush, query | Server cores |
|---|---|---|---|---|
| Release 0.4.0 | 0.12 | 30, 64 | | 53 |
| Before | 0.21 | 38, 58 | 9, 18 | |
| **Three** | 0.17 | 32, 48 | 9, 17 | 36 |
| Three, deferred | 0.14 | 41, 68 | 8, 18 | 33 |
| Three, held | 0.12 | 30, 62 | 8, 16 | 39 |
| Three, deferred, spaced | 0.15 | 29, 62 | 7, 15 | 32 |
| All four | 0.10 | 27, 68 | 7, 15 | 34 |
| All four, 0.3 times the wait for a queue | 0.15 | 26, 58 | 5, 15 | 38 |
| Three, held, deferred, `--regions 400` | 0.08 | 20, 56 | 7, 10 | 27 |

With the default 3,000 readers, both 0.4.0 and "before" dropped operations in a pause. The next runs had 12,000, and all workers count:

| | Steady medians | 2 of 5 paused | Failed operations | Server cores |
|---|---|---|---|---|
| Release 0.4.0 | 37, 81 | 275, 510 | 1.4 million | 57 |
| **Three** | 46, 74 | 120, 385 | 71,000 | 34 |
| All four, half the wait for a queue | 38, 85 | 87, 235 | 0 | 37 |
| Release 0.4.0, `--regions 400` | 17, 42 | | 0 | 52 |

**Half of 0.4.0's medians is below what these machines permit.** A read of 20 names waits for the last of about 48 replies, which is the 98th percentile of one. The query alone took 15 to 26 ms with every
variant, at half the packets too. In a pause, a pipeline of writes twice needs 90 of the 120 remaining machines, so it waits for the worst of them.

I kept only *three*, for flushes to over 64 connections, so that a light load keeps its redundancy. That condition did not run on these machines. *Three* takes five lines, removes 55% of the reply bytes, and is the only one that shortens writes. The other three cost a write 10 to 20 ms for about 3 ms of a read and 2 to 4 cores. Their one run without a failed
operation is too little evidence among this noise.

## 1,000 nodes on one machine

Three runs each of 3c4ecee and b2dec9a on 32 cores of an EPYC, alternately. With under 0.3 stolen cores, both completed the whole load without a failure, on 25 to 26 cores with the generator. The gateways were saturated,
and started with a backlog: steady read medians were 0.7 to 1.2 s, and write medians 86 to 99 ms. The two first runs, with 0.4 and 2.6 stolen cores, dropped 5% and 38% of the operations. Reads of 500 names were no cliff: with 200 nodes they
had 3.2 / 7 ms, against 4.2 / 10 for 20 names, on one core less in the gateways.
