# Large values through a gateway

## Problem

After the host data path, reads of 1 MiB took 8.4 ms at the median instead of the 5.9 of release 0.4.0, and reads of 16 KiB had a p99 of 18 ms instead of 12
(`host-data-path-time.md`). The suspects were the gateway's reactor and the relay's rings.

## Method

A virtual machine with 32 cores of a Xeon (model 207). Each cluster had TLS, and shared its cores with its gateway and the generator. Several clusters ran at once on separate cores.
The generator for gateways was always that of 0.4.0. Times are p50 / p99 in ms. A run measures 2 to 4 s, so at 200 operations per second its p99 rests on a few operations.

| Load | Cluster | `quoreg bench run` |
|---|---|---|
| 1 MiB | Five single nodes in tmpfs, 8 cores | `--value-size 1MiB --rate 200 --records 64 --mode single --readers 16 --writers 16` |
| 16 KiB | Five hosts of ten nodes, 12 cores | `--value-size 16KiB --rate 16000 --records 4000 --readers 64` |

With the default of 256 connections, the generator took 90,000 page faults per second to extend their buffers, which hid the difference at 1 MiB.

## Cause

Both regressions follow the gateway, and not the nodes or relays. "Before" is 54625b1. These are reads, one figure per run:

| Nodes | Gateway | 1 MiB | 16 KiB, tmpfs | 16 KiB, disk |
|---|---|---|---|---|
| 0.4.0 | 0.4.0 | 4.2 / 12 | 4.4 / 15, 4.2 / 8.9 | 7.7 / 23, 6.6 / 15 |
| 0.4.0 | Before | **8.4 / 49** | **6.9 / 35** | **9.3 / 65** |
| 0.4.0 | With the changes below | 4.4 / 8.5 | 4.6 / 8.5 | 6.7 / 15 |
| With the changes below | 0.4.0 | 4.4 / 13 | 2.8 / 9.2, 3.4 / 13 | 3.9 / 13, 4.3 / 13 |
| With the changes below | Before | | 2.7 / 6.1 | 5.2 / 16 |

**At 1 MiB, one thread ran steps of several milliseconds at a high utilization.** The dispatcher keeps the reactor up to 98% utilization, which suits steps of microseconds. A store
of 1 MiB is encrypted and sent five times, and every read waited behind that. In 0.4.0 the event loop had a thread of its own.

**At 16 KiB, the gateway needs about 1.7 cores,** close to the 1.5 below which the dispatcher takes the reactor back. It then needs 50 ms of saturation to release it again, and builds a queue meanwhile. This
is inferred from the rule and from the effect of changing it; the changes of ownership were not traced. It also fits the last row, in which the gateway used more CPU time and had no regression.

## Each change

One run each at 1 MiB with the nodes of 0.4.0. Each row includes those above it. Most steps are within the variation between runs, so only the sum is certain.

| Change | Reads | Writes | Gateway cores |
|---|---|---|---|
| Before | 8.4 / 49 | 12.2 / 49 | 0.86 |
| A TLS write sends each 64 KiB once it is encrypted, instead of first copying all of it into the backlog | 5.1 / 15 | 9.4 / 23 | 0.78 |
| A request of 128 KiB or more is written by a goroutine of its own | 4.9 / 9.7 | 8.7 / 23 | 0.83 |
| The buffers of large commands and frames are reused | 4.6 / 11 | 7.8 / 17 | 0.77 |
| The dispatcher releases the reactor at 64 MiB/s of values above 1 KiB | 4.4 / 8.5 | 7.3 / 13 | 0.74 |

On three cores, the medians of reads in the same order were 9.4, 8.6, 5.8, 5.0 and 4.8, so there the goroutines gained most. The reuse took the gateway's allocations from 500 to 280 MB/s.
The release counts values and not the bytes of the sockets, because the small records of the main job exceed that rate too. A server writes its replies itself, so that they hold back further requests.

## Result

Medians of three alternating runs, with one release in all roles.

| Load | Reads, 0.4.0 | Now | Writes, 0.4.0 | Now |
|---|---|---|---|---|
| 1 MiB, gateway | 4.6 / 14 | 4.0 / 7.3 | 9.0 / 16 | 7.2 / 12 |
| 1 MiB, Go client | 3.8 / 9.8 | 3.1 / 6.2 | 7.0 / 10 | 5.1 / 7.6 |
| 16 KiB on disk, gateway | 5.8 / 16 | 4.5 / 13 | 12.6 / 25 | 12.0 / 22 |
| 100 KiB at 1,500 operations/s, five nodes, 6 cores, gateway | 1.3 / 3.7 | 1.3 / 3.1 | 1.6 / 3.2 | 1.6 / 3.0 |
| 100 bytes at 60,000 operations/s, five nodes, 2 cores, gateway | 1.1 / 2.7 | 0.9 / 2.2 | 2.0 / 4.0 | 1.8 / 3.2 |
| 100 bytes at 200 operations/s, five nodes, 6 cores, gateway | 1.1 / 1.9 | 1.1 / 1.8 | 1.5 / 2.5 | 1.5 / 2.6 |
| The same through a Go client | 1.0 / 2.0 | 1.0 / **2.5** | 1.8 / 3.5 | 1.8 / 3.9 |

All but the third row are in tmpfs. One of the three new runs at 16 KiB had a p99 of 22 ms for reads and 36 for writes, and one idle run through the gateway 45 ms for both. Neither is explained.

Two runs each on three cores of a busy machine, with five hosts of five nodes in tmpfs and a gateway:

| Load | Reads, 0.4.0 | Now | Writes, 0.4.0 | Now |
|---|---|---|---|---|
| 1 KiB, 20,000 operations/s | 3.3 / 7.8, 3.1 / 6.6 | 1.1 / 2.5, 1.1 / 2.1 | 5.6 / 12, 5.5 / 11 | 2.4 / 6.8, 2.2 / 4.3 |
| 4 KiB, 8,000 operations/s | 2.8 / 7.4, 3.1 / 6.0 | 1.7 / 6.0, 2.2 / 7.4 | 4.0 / 11, 4.5 / 8.3 | 2.4 / 10, 3.0 / **12** |

A Go client also had lower medians in those runs. With 100 KiB on those three cores, the medians were equal, but the gateway's read p99 was 11 and 7.7 ms against 7.0 and 6.5.

## What failed

- **Suspecting the rings.** New nodes and relays behind a gateway of 0.4.0 were faster than old ones.
- **Choosing the pool by a buffer's size.** A send queue starts with a small frame, grows, and was then returned to the pool of large buffers, from which no queue took it. Nodes had up to 39,000 page faults
  per second at 16 KiB, against about 1,500 with one pool per purpose. The first two tables were measured with the former.
- **At least four processors in the gateway** changed the median read by between -0.5 and +0.3 ms in four runs, and took a tenth more CPU time at 1 MiB. It was not kept.

## What stands in the way

The gateway takes about 3.5 ms of CPU time per operation of 1 MiB: 27% in system calls, 19% in AES, and 34% in copies. The copies are spread over twelve callers, and the two
largest are inside `crypto/tls`. Those of `postReply`, `Answers.Parse` and `returnValue` are 9% of the whole together. Removing them needs a frame's memory to pass from the transport to the reply,
with a lifetime that commands share. That was not built.
