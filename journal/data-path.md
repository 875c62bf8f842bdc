# The data path of the second release

## Problem

With default settings, 200 nodes and 8 gateways on one 32-core machine took as much CPU time for 200,000 operations per
second as for 2 million, and failed writes at both rates. A call for 20 names visited about 16 lanes, each with a mutex
and a timer, and every lane wrote to its own sockets.

## Design

- Package `abd` holds the protocol, and the coordinator only schedules. The new write-order rules went into `abd` at
  once, so there is no commit in which the protocol was only extracted.
- One event loop owns a whole call, and one flush covers all groups (0716ff6). Further loops take whole calls, not
  groups: no operation crosses loops, and a second loop starts only when batches are already large.
- The flush interval is 8 times the measured cost of a flush, at most 2 ms, or half of the fastest query of a flush.
- A reply omits its 144-byte stamp if the request carried the hash of that stamp.
- Servers lower `GOMAXPROCS` to what their load needs.
- `relay.md` and `commit-rule.md` cover the other stages, and `three-member-stores.md` a design that was removed.

The simulator found one safety error in the first version. A resent batch carried the hash of the current view, while
its round read a reply without a stamp as the view of the first send. A batch now keeps its own view.

## Measurements

All runs are `quoreg bench acceptance --faults none` for 3 to 6 s on 32-core virtual machines, one run each unless stated.
Each row compares runs on one machine. Machines differed by a third in CPU time for the same binary, so rows do not add
up. Cores are nodes / relays / gateways / generator, and p99 is read / write in ms.

| Change | Before | After |
|---|---|---|
| Scaling `GOMAXPROCS`, 200 nodes, tmpfs | 1.53 million per second, gateways 11 cores | 1.77 million, 8.5 cores |
| The same later, against 3 processors per gateway and no limit for relays | Relays 5.9 cores | 3.4 to 3.6 |
| Relays, 200 nodes, tmpfs | 1.70 million with errors, 14 / 0 / 9.6 / 2.7 | 2 million, p99 26 / 45, 9.9 / 3.4 / 6.9 / 3.6 |
| No relays for 4 groups | p99 15 / 28, 13.3 server cores | 8.5 / 19, 13.0 |
| Blaming only a member that others overtook (two machines) | 2 to 69 of 200 members avoided per gateway | 0 on tmpfs and at low load, up to 41 on the saturated disk |
| Prefetching in the coordinator | Not measured alone | |

## Wrong guesses

- **That an operation costs under 1 us, as on two cores.** On these machines a pinned, single-threaded gateway took 4 us
  per operation, a socket call about 8 us, and waking a node about 100 us. The profile is flat: wakeups 10%, `memmove`
  and prefetches 5%, AES 2%. I attribute the difference to cold caches, but had no hardware counters.
- **That a member is slow whenever a request is overdue.** Most stalls are shared. Counting them made the coordinators
  disagree on their quorums.
- **That a shorter interval lowers latency.** An eighth of the round trip instead of half raised write p99 from 45 to
  630 ms, because nodes then waited 33 instead of 15 seconds per second in run queues.

None of these helped beyond the noise: Reno in place of BBR, pinning gateways, three ways of pinning nodes, separate cores
per kind of process, `SCHED_BATCH`, a scheduler slice of 100 us for nodes, transparent huge pages, twice the processors
per server, a hedge delay of 10 ms, intervals of 4 to 5 ms.

## Result, and what remains

The target was missed. The best run of 200 nodes on one disk carried the load without errors at a p99 of 24 / 66 ms and
23 cores, with three-member stores on a quiet host. With the final design, all three runs dropped operations:
500 connections with 50 writes each carry 500,000 writes per second only below 50 ms. Fixed costs still fill the machine:
a tenth of the load takes 15 to 19 cores.

`aligned-flushes.md` continues from here.
