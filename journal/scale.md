# Korimo's shape on 200 nodes

## Questions that one machine cannot answer

Written before any run on several machines.

One 32-core machine saturated at 330,000 operations per second with 200 nodes and 8 gateways. After the changes of
`thread-wakeups.md`, a quarter of the shape (50 nodes, 500,000 operations per second, the same operations per frame)
still takes 15 to 16 cores, so the whole shape does not fit.

1. Does the full load keep p99 under 20 ms when nodes, gateways and generators have enough cores, also through faults?
2. Does an acknowledged write survive real power loss on two members and on all five? Killing processes keeps the page cache.
3. Do a zone partition and a throttled disk behave as their imitations on loopback do?
4. How long do `init`, `status` and a first read take with 1,000 processes?

The smallest cluster for that has ten 8-core machines for nodes (five zones of two), eight for gateways and two for
generators.

A second run, after the fixes below, asks whether they remove the collapse with two members down, and repeats the
power loss of all five on 200 nodes.

## What happened

- **The network was the limit.** Each machine's tunnel process used 70 to 96% of a core, and read p50 was 20 ms even at
  300,000 operations per second. The first question is therefore still open.
- **100 ingest connections cannot carry the load there.** 5,000 writes in flight need a latency under 10 ms. With them the
  cluster completed 1.58 million operations per second; with 1,200 connections, 2 million.
- **With two members down, throughput fell from 2 million to 0.83–0.99 million**, and the generator dropped 58 million
  operations. The remaining members got all the queries, and the coordinator kept flushing at a fixed interval into the
  queue. It also measured the round trip from its last hedge, so the hedge delay settled below the real round trip. After
  5d56951 and 1c549f3, the same faults gave no error at 2 million. The two commits were not measured apart, and the hot
  writers ran 20 times less often in the later run.
- **A read gateway had never connected to its two spare members**, so a fault began with TLS handshakes. That is my
  explanation of the p99 of 1.2 s on 1,000 nodes; it was fixed in 5d56951 but not measured again at that size.
- Three runs were lost because `--start-at` left too little time for the preload, which cost a third cluster. The guide
  asks for a minute.

## Routing a group's traffic through few coordinators

On a quarter of the shape on one machine (three runs each):

| Writes go through | Write p50, ms | Node cores | Gateway cores |
|---|---|---|---|
| All 8 gateways, every 4 ms | 780–1,060 (the 25 connections fall behind) | 7.5–7.9 | 8.1–8.6 |
| 2 ingest gateways, every 2 ms | 9–53 | 7.9–8.6 | 8.2–8.4 |
| 1 ingest gateway, every 2 ms | 7.9–9.4 | 6.6–7.7 | 6.9–7.6 |

Dedicated ingest gateways need no code and are the recommendation. Forwarding between gateways, so that one gateway
serves each group, would cut messages about 2.8 times by my count. It was not built: a paused gateway would then delay
everyone's requests, and a forwarded write could not check that its client is still connected.

## Second attempt: the questions

Written before the runs.

1. What latency do the tunnels and the disks of those machines have without quoreg, at which packet and sync rates? The
   first attempt never measured that, so it cannot tell the product's tail from the machines'. Three small machines
   and a TCP echo program answer it, and the answer sizes every later run.
2. With at most about 20,000 requests per second through each machine's tunnel, does the full load keep p99 under 20 ms,
   also through the faults, and at which batch intervals? One 32-core machine cannot say: its disk saturates at 23,000
   syncs per second, and with the data in memory the shape takes 25 of its cores. At that packet rate the smallest cluster
   has 20 machines for nodes, 10 for read gateways, 10 for ingest gateways and 10 for generators, with 3 or 4 cores each.
3. That run had a read p50 of 28 ms with no machine above 60% CPU. Is that the product, or does a tunnel slow down with
   the number of peers, with bytes, or with other machines' traffic? The echo program had only four peers. Two senders and
   30 one-core machines answer it.
4. The tunnels slow down with the number of peers. With few peers per machine (ten for nodes, as in the first attempt), what
   are the final figures for 200 nodes through every fault, and does the same load on 20 nodes, which sends a tenth of the
   frames, keep p99 under 20 ms over a network and separate disks? The same machines repeat the power loss, and the 1,000
   nodes, whose faults and idle CPU time were last measured before their fixes.

## Second attempt: the answers

### The machines without quoreg

A TCP echo over 120 connections, open loop, 3 s per figure, p50 / p99 in ms:

| Requests per second of one sender | 4 peers | 30 peers |
|---|---|---|
| 5,000 | 1.7 / 4.0 | 2.1–2.8 / 6–34 |
| 20,000 | 1.9–2.4 / 5–24 | 4.7–10.5 / 15–28 |
| 60,000 | 5.3–27 / 19–132 | |

**My wrong guess** was that the limit is packets per machine, so that 50 small machines would do better than 20. They did
worse (steady p99 79 / 87 ms), and the second echo test showed why: latency also grows with the number of peers. That run
cost 16 core-hours and the echo test 2. With 31 machines p99 was 47 / 70 ms. The faults were worse than in the first attempt
(410 against 86 ms in the pause). The layouts and hosts differ, eight read gateways against six, so I cannot say whether the
changes below had a part in that.

One virtual disk saturates at 23,000 syncs per second. That probably explains the first attempt's write p99 of 64 to 97 ms
on a quarter of the shape, which asked for 25,000. With 200 nodes on one 32-core machine and the data in memory, read p99 was
22 to 57 ms in all but three of the short runs, at 25 to 28 cores. Huge pages, pinning and `SCHED_BATCH` each moved it by less
than the host's noise. The profile was flat: the largest entry, wakeups inside `sendto`, had 5.5%.

### Changes

| Change | By itself |
|---|---|
| Only the first round waits for the pacer (5516164) | A write waits one interval, not two (simulator, and 506 ms at `500ms` on real processes). Not timed alone under load. |
| Ingest divided by name hash (5516164) | 79,000 frames per second from five gateways at 4 ms; undivided would be up to 400,000 by count. No product code. |
| Instants of the batches: per lane, per process (kept), or by wall clock. All three are in 5516164. | Half of the shape, one run each: 20.6, 17.0 and 18.7 cores; read p99 11.2, 10.8 and 14.2 ms |
| 5 s of demotion after an outage (5b8eebc) | The 5 s after a pause, one run each: write p99 10 against 21 ms, read p99.9 25 against 45. A review found that it hid slow members (`review-design.md`). |
| Recovery stops yielding without a quorum (0d4658a) | 29–35 against 90–105 ms in the simulator. Found when my schedule wiped a third member during a recovery. |

A relay on each machine, which would carry the frames of its 20 nodes over one connection, was not built. It would suit these
tunnels, but a user gets the same effect from fewer nodes.

### Steal time decides the results on one machine

| Run, 20 nodes at the full load | Stolen cores | Steady read / write p99, ms |
|---|---|---|
| 1 (BBR) | 2.2 | 24 / 1,420 |
| 2 | 0.04 | 14 / 56 |
| 3 | 0.09 | 4.9 / 5.5 |
| 4 | 0.7 | 13 / 17 |
| Failing zones in memory, 1 | 10.7 | 350 / failed |
| Failing zones in memory, 2 | 0.3 | 12 / 13 |

The quarter had 11 / 102 ms with 3.2 stolen cores (BBR), and 38 / failed with 11.7. Steal was sampled only in the steady phase,
and does not explain everything: runs 2 and 3 used 24 and 18 cores for the same work. The manual's table has runs 2 to 4.

### Still open

P99 under 20 ms on 200 nodes needs separate disks and a network with a round trip of about 1 ms under load. No machines that I
had offer both.

## 10,000 simulated nodes

In `TestLargeCluster` with `-simulation.exhaustive`, every node had an unannounced change of one member after 18 s of
virtual time, at 2.1 frames per node and second.
