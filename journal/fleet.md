# 200 nodes on separate machines

## Questions that one machine cannot answer

Written before the runs. On one 32-core machine the full load runs from start to finish, but takes 22 to 25 cores, and
200 nodes share one disk that is saturated at 12,000 to 17,000 syncs per second (`data-path.md`). Run queues and that disk
decide the latency there, so it cannot say:

1. Is p99 under 20 ms when each 20 nodes have their own cores and disk, and does a fault then stay within 1.25 times the
   steady p99?
2. Does real power loss lose an acknowledged write with three-member stores and the new commit path?
3. Do 1,000 processes carry the same load? They need about five times the fixed CPU time of 200.

The smallest cluster for the first two has five zones of two 8-core machines for nodes, since 20 nodes and their relay
need about 2 cores in bursts, and eight machines with one gateway and one generator each.

The later runs used ten worker machines, so that each tunnel carried fewer bytes. `docs/performance.md` has the final
figures.

## Answers

1. **No.** The best steady p99 was 30 / 46 ms. Opening a TCP connection between the machines had a p99 of 7 to 16 ms
   during the final runs, and the hosts stole 4 to 13 cores. A quarter of the load had nearly the same read latency
   (p99 33 ms), so the cause is not throughput.
2. **No write was lost** through a power loss of two zones and then of all five.
3. **Not on ten machines.** 1,000 nodes completed 1.88 million operations per second, and asked each disk for 10,000
   syncs per second.

## What was tried

| Change | Read / write p99, ms |
|---|---|
| Three-member stores, BBR | 43 / 870 |
| Reno on every socket (committed, and removed by aed0852) | 46 / 2,050 |
| A gateway interval of 3 ms, with Reno | 36 / 650 |
| Five-member stores, with Reno (kept, without it) | 32 / 50 |
| Five-member stores, queries to four, and relay flushes four times as often (other machines) | 38 / 57, against 30 / 46, and 7 more cores |

I expected BBR to spread each flush over the interval. It made no difference.

## The errors of the final runs

Every failed operation was one that a generator dropped after waiting 2 s for a connection. A worker's 50 ingest
connections keep up only below 50 ms per pipeline, and the median was 32 to 39 ms. One to three of the ten workers fell
behind, also without a fault, so the merged ratios to the steady p99 say little. A run with more connections would
separate the faults from the machines, and was not made.

One worker that kept up had a steady p99 of 30 / 45 ms per second. It had 160 / 210 in the first second of the pause and
25 to 29 / 48 to 53 in the next three, and 57 / 122 in the second after the restart. The start of a pause costs more than
one hedge delay, and I did not find why.

Three early runs were lost because they reused the ports of the previous run, whose nodes were still stopping.

## Second set of questions

Written before the runs. Aligned flushes and queries to five members (`aligned-flushes.md`) were tuned on one 32-core
machine, where every process has the same clock and waits in the same run queues. That machine cannot say:

1. Do they help or hurt when the network adds 3 ms, the clocks differ, and cores are plentiful?
2. With the better setting, does each fault stay within 1.25 times the steady p99, is a write lost in a power loss, and
   do 1,000 nodes carry the load?

The first question uses the same ten node machines and ten workers as before, because fewer tunnels cannot carry the bytes.

1,000 nodes on those ten machines again dropped reads: a relay with 100 nodes was nearly always busy, and the median read
took over 25 ms. Whether they carry the load with 40 nodes per machine, and what rate 20 million records reach, needs 25 node
machines.

### Answers

1. Queries to five members help most: p99 fell from 32 / 48 to 20 / 36 ms for the median worker. Alignment saves cores and
   changes the tail little, even with clocks that differed by up to 39 ms (`aligned-flushes.md`). The first trial of such
   queries, in `three-member-stores.md`, had not improved p99. Two sources of values are new.
2. No. A failure of two members doubles p99, because it removes that redundancy. A wiped node and a hot record stayed near
   the limit or below it, and a cut-off zone or slow disks in two of three runs. No write was lost.
3. 1,000 nodes on 25 machines failed no operation, but a worker that fell behind set the read p99. With 20 million records,
   neither of two runs was free of failures, and there was no third.

The hosts stole 6 to 15 cores in these runs. Workers with 8 cores in place of 4 were meant to keep single workers from falling
behind, which still happened in one of three runs. Before this work, the gateway's own timers gave this account:

In a steady run with a p99 of 30 / 46 ms, the median pipeline of 50 writes took 30 ms:

| Step | ms |
|---|---|
| The generator's batching, and the way to and from its gateway (the remainder) | 5 |
| Waiting for the gateway's flush | 1.3 |
| Query of one group: 2.5 in the network, and the rest in the relay, the node and their wakeups | 8.5 |
| Waiting for the slowest of about 30 groups | 2.6 |
| Store at the slowest group, with the next flush and the sync | 12.5 |

## Third question

Written before the runs. Coordinators and stores now end a wait early when they take their callers for a closed loop
(`blocking-callers.md`), and a recovery starts slowly (`process-starts.md`). One machine delivers requests evenly. The
fleet's network delivers them in bursts with silences between, which could look like a closed loop. Do the steady p99 and
the number of syncs stay as they were there, and does the slow start lower the p99 after a restart? The comparison needs
the same ten node machines and ten workers.

### Answers

The steady p99 was 13 / 26, 19 / 34 and 20 / 36 ms, with no failed operation in any run, against 29 / 50, 32 / 55 and 80 / 71
before. The network's p99 was 5 to 8 ms in place of 16, and the hosts stole a third as much, so this is no evidence of a faster
store. The earlier build did not run on these machines, which also leaves the question about the slow start open. The nodes made
32,000 syncs per second, or one per 6.3 ms each, so they kept their full pause and assumed no closed loop.

On this network, two failed zones raised p99 by 1.06 to 1.32 times, and by 3.8 in one pause. They had doubled it before.
