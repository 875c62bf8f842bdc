# Sharing a gateway among users and connections

## Problem

The gateway's queues were bounded only in bytes: 200,000 names in progress, which is 200 to 400 ms of work. Every request waited behind that.

```sh
go test ./test/gateway -run '^$' -bench Fairness -benchtime 1x -node-cores 0,1 -gateway-cores 2
```

The design is in [Fairness in the gateway](../docs/internals/fairness.md).

## Result

One group on two cores with its data in `/dev/shm`, the gateway on one core, and the load on a fourth, on a machine with a load average of 16 to 35. The probes are
500 reads and 500 writes per second of another user, measured for 4 s from the start of the load. The load is limited only by the gateway. Each cell is one run;
throughputs vary by a quarter between runs. "Failed" means that over 1% of the probes did.

| Load | Thousand names/s alone, before → after | Beside the probes | Probes' read/write p99 in ms, before | After |
|---|---|---|---|---|
| 1 deep pipeline of `GET` | 1,655 → 1,832 | 1,849 → 1,721 | 7.9/9.7 | 11/13 |
| 1 of `SET`, two runs | 679 → 618, 483 → 614 | 690 → 470, 465 → 555 | 6.9/11, 9.2/14 | 6.8/9.5, 6.4/9.3 |
| 16 of `GET` | 1,181 → 1,145 | 1,176 → 1,574 | 160/235 | 18/23 |
| 16 of `SET` | 474 → 503 | 494 → 527 | 92/138 | 10/14 |
| The same on the shared disk, three runs | 542 → 405, 466 → 395, 481 → 463 | 576 → 362, 539 → 337, 518 → 382 | 75/130, 95/142, 225/530 | 9.1/15, 11/18, 12/16 |
| 200 of `GET` | 1,596 → 2,326 | 1,542 → 2,025 | 320/810 | 7.5/8.8 |
| 1,000 connections with 500 `GET`s | 813 → 1,474 | 863 → 1,309 | Failed | 15/17 |
| The same with `SET` | 341 → 561 | 417 → 604 | 215/failed | 9.0/13 |
| 8,000 with single `GET`s | 68 → 64 | 63 → 57 | 89/106 | 18/22 |
| 4,000 with `MGET`s of 20 | 732 → 754 | 714 → 594 | 350/960 | 37/50, and 130/154 beside a compilation; 11/15 to 32/41 in four runs of earlier versions |
| 32 with `MGET`s of 9,999 | 1,152 → 1,220 | 995 → 1,477 | Failed | 15/19 |
| `GET`s of 256 KiB | 3.0 → 2.9 | 3.1 → 2.7 | 15/19 | 7.2/9.8, and 18/26 beside a compilation |
| `SET`s of 1 MiB | 0.21 → 0.25 | 0.21 → 0.21 | 27/38 | 11/15 |
| 200 deep pipelines of `PING` | 4,170 → 4,319 | 4,489 → 4,057 | Failed | 8.8/11 |

A gateway with a large backlog became more efficient, probably because its commands in progress now fit into the cache. Many small requests miss the goal, presumably
in the time before their queue counts as standing.

The build after the change also had the coordinator's send window, and the one before it did not, except in the third run on the disk. Alone, 5% of the `MGET`s of
9,999 names were refused (13% before). The send window refuses a lone load of 1 MiB `SET`s: 181 per second without leases, and 8 with them.

In the main job, a build without the change ran between two with it: reads took 2.0/3.8, **2.1/4.5** and 2.5/5.0 ms, writes 9.5/13, **9.8/14** and 11/15 ms, and the
gateways 5.5, **5.5** and 5.7 cores. A batch takes one uncontended mutex twice, and allocates nothing unless it waits.

## Steps and wrong guesses

| Version | Measurement |
|---|---|
| Leases and the window alone | Read p99 was 87 ms beside 16 deep pipelines, and 150 ms beside `PING`s. Probes failed beside large `MGET`s. |
| Plus the bulk slice, periods of at least three iterations, and a stricter baseline | 11, 26 and 33 ms. The first lease of a burst had counted as unloaded although it waited for the others, and leases had expired during long iterations. These three were not measured separately. |
| A large command overlaps with another only by the share of its latency that is not work | The probes' median beside `MGET`s of 9,999 names fell from 11 to 6 ms. Never overlapping halved the throughput of the model at a delay of 5 ms. |
| A lone load may have 8 windows | One slow first sample became the baseline, and the limit grew to 300,000 names. It is now 2 windows, and probes apply to it too. |
| A lone load may have 65,536 instead of 32,768 | No gain on the disk: 400,000 against 405,000 `SET`s per second. It was dropped. That run's probes had 48/385 ms, possibly from a stall of the disk. |
| A standing queue of 100 ms restricts small requests, starting from the current window | **The main job began with a backlog of 630 ms in both runs**, against none before. Presumably the cluster's slow start looked like a queue. A restriction now starts with a probe, takes the throughput from before it, and needs 1 s with a single user. Neither later run had that backlog. |
| The window keeps its size while it is unused | A load of large `MGET`s that found a window of 55,000 gave a p99 of 48/61 ms. With the decay it was 15/19 ms. |
| Every command that has waited for `--timeout` is refused | During an outage, that refused commands that had run before. It now requires that the lane has served others. |

| Not built | Reason |
|---|---|
| Admission after the parser | Waiting writes would age by R24's 200 ms and use their timeout, and their memory would be reserved. |
| One queue in virtual time | Behind 1,000 waiting connections, an `MGET` of 20 names would still follow about 40 batches. |
| Reading less ahead | R24 needs the socket empty to see a close. The slice only changes the order of turns. |
| Dividing an `MGET` among leases | It would need a round trip per part, and a new meaning of its timeout. |

## The cost at twice the main job's load

The fault `double` saturates the gateways of 32 EPYC cores. Three alternating runs completed 3.0, 2.9 and 3.5 million operations per second before the leases (1fd7ba6), and 2.5, 2.7 and 3.0 million with them (4d55b48).
The steady phases were equal. With one user, the window protects nobody, and its batches are smaller. 1bca09c gives such a user four windows. Its runs met up to 11 stolen cores or other jobs, and the same build
varied from 3.1 to 4.3 million, so they show no gain. It is not in the product. `thousand-nodes.md` compares it with the fix that is.

## Three further runs of each build

The first commit with all of the work on overload, spares, quotas and compaction (caf3569) ran alternately with its base (3c4ecee) on that machine. The base's first run lost 8 cores, and is left out. Cells are write p99 in ms.

| | Steady | Paused | After | `roll` | Gateway cores | Million operations/s in `double` |
|---|---|---|---|---|---|---|
| Before | 27, 20 | 23, 24 | 37, 49 | 136, 136 | 6.1, 6.0 | 3.2, 3.4 |
| After | 26, 22, 24 | 25, 24, 26 | 34, 30, 33 | 495, 345, 160 | 6.1, 6.1, 6.2 | 2.9, 3.0, 2.9 |

The tail of `roll` is worse, although its medians were lower in two runs. Its cause is not established. The gateways are saturated for part of it, so the leases may apply.
