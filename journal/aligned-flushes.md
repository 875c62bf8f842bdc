# Aligned flushes and redundant queries

## Problem

200 nodes on one 32-core machine took 26 cores and dropped operations (`data-path.md`). This time I measured the machine
first, and then traced each stage into a shared memory file.

| On these virtual machines | Cost |
|---|---|
| A dependent load from 4 MiB, which should fit in the third-level cache | 160 to 180 ns |
| The same from 512 MiB | 220 to 440 ns |
| Arming a near timer | 8 us |
| A relay's write that wakes a node | 22 us |
| That node's wakeup, apart from its operations | About 80 us |

Other tenants evict the caches, so the same work takes 14 cores on a quiet host and 23 on a busy one. Nodes woke 84,000
times per second and committed 80,000 times. Above about 20 busy cores, the guest kernel queues woken threads behind
running ones although other cores are idle: gateways waited 4.7 s per second. Each saved core therefore shortens the tail
more than its share.

## Design

- Coordinators flush at multiples of 5 ms of the wall clock, and a relay wakes each node once for all of them. Four
  independent waits of a write become one.
- A call on many groups sends its queries to all five members, and two return values.

Separate runs differ too much to compare settings. Most rows below come from one long run in which a setting in shared
memory changed every 2 s, and are medians of three or four samples of 1 s. Latencies are read / write p99 in ms.

| Change | Before | After |
|---|---|---|
| Aligning only the gateways, at 4 ms (one run each) | 30 / 38, 84,000 wakeups, 26.1 cores | 30 / 38, 67,000, 24.4 |
| With the relay's collection, at 5 ms (one run each, with their slow first second) | 51 / 67, 73,000 commits, 26.3 cores | 31 / 42, 40,000, 21.8 |
| Late flushes and hedges wait for the next cycle, on a busy host | 554 / 104 | 32 / 44 |
| Queries to five members, on the fleet | 32 / 48, 32.4 cores | 20 / 36, 34.7 |
| The same on one busy machine | 40 / 53, 20.9 cores | 32 / 44, 21.6 |
| Keeping the connections to paused nodes, 5 s after the pause (other hosts) | 210 / 220 | 64 / 76 |

The third row was the surprise. My first relay gave up on alignment for a sender that was often late, and passed hedges at
once. Under congestion every sender is late, so the relay woke its nodes more often just when the machine was full.

The generator had a flaw too. It reused connections in the order of their replies, so consecutive requests went to one
gateway: the calls in flight per gateway had a p10 of 31 and a p90 of 196. With random connections they are 54 and 137. The
second row has that fix on both sides.

## Not kept

| Alternative | Result |
|---|---|
| Half of the groups every 3 ms, or a third every 2 ms (c6e6644) | 41 / 53 and 42 / 46, against 22 / 32. I expected shorter rounds. But with one flush per cycle, gateways, relays and nodes run at different times, and with overlapping parts they compete. |
| The relay holds the stores of two members for 20 ms, with queries to three (f0bf6d1) | 31 / 45 against 32 / 44, and 2.1 cores less. It excludes redundant queries, which the fleet needs. |
| Two members in turn defer their commit by one cycle | No gain on the disk |
| Cycles of 7 and 10 ms | 29 / 41 and 35 / 55, against 31 / 38, and 1.0 and 2.3 cores less |
| Queries to four members, or three sources of values, on the fleet | 24 / 38 and 22 / 40, against 22 / 37 |
| Alignment with 20 nodes per relay, on the fleet | 21 / 36 against 22 / 37, 5 cores less, but 1.7 ms more for the median read. Corrected clocks gave 22 / 40. Such hosts have cores to spare, so alignment starts at 25. |
| Aligned direct flushes every 2 ms, 20 nodes | 7 / 13 against 8 / 14, and 0.9 cores less: too little for a second period |
| One processor per gateway on a busy host | 1.7 cores less, but 58 / 129 against 31 / 46 |
| `SCHED_BATCH` or a nice value for nodes, short slices for any process | No gain beyond the noise on a busy host, and 11 / 16 or 12 / 17 for all on a quiet one |

The two commits are rewrites without the switches of the experiment, and were not measured again.

## What remains

- The disk (`commit-rule.md`). Each node commits in every third cycle, which adds about 10 ms to a write.
- The 85,000 requests per second on 3,500 TLS connections cost the gateways and the generator about 7 cores on a busy host,
  half of that in the kernel. That alone rules out 10 cores for 20 nodes.
- With two members down, the remaining three commit in different cycles on the disk. A read then sees their difference for
  up to 10 ms, which probably explains its p99 of 29 ms there, against 12 on tmpfs.
- 80 nodes that resume together handle their backlogs at once, which takes the whole machine for 50 to 200 ms.
- One final run had two seconds of up to 114 / 162 ms early in a pause, without stolen time. I did not find the cause. The best
  development run had 11 / 16 at 14 cores, and 12 / 18 in the pause.
