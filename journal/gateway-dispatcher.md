# One dispatcher for the gateway's connections

This replaces the two goroutines per connection of `gateway-connections.md`.

## Problem

Eight gateways took 10 cores for 85,000 requests per second, after the coordinator had already been replaced. Each request
woke a receiver and a responder, a TLS connection made a second read that returned `EAGAIN`, and each write polled the
socket.

## Design

- A connection is a state machine without a goroutine. The dispatcher polls all sockets and gives each ready connection a
  turn. A request costs one read and one write.
- `crypto/tls` continues after a temporary error, so TLS needs no second implementation. Only the handshake blocks. The
  transport uses the same `rawsocket.Stream`.
- The sockets are not in the Go runtime's poller. While 8 or more calls are in progress, a new request wakes no thread,
  and is read when a call ends or after 1 ms.
- A fixed set of event loops was rejected unmeasured. With one loop per core, 10,000 requests per second would form no
  batches. Instead, a round gets as many goroutines as its expected length justifies.

## Measurements

A shared 32-core AMD EPYC virtual machine, three alternating runs. The start is 2fb5de7. The candidate adds only the
dispatcher, the shared stream and the first three changes of the next section, and had a fixed 250 us of work per goroutine.

`quoreg bench acceptance --faults none --nodes 20 --records 500000 --rate 2000000 --duration 4s`, with TLS:

| | Goroutines | Dispatcher |
|---|---|---|
| Cores of 8 gateways, coordinator included | 10, 9.7, 10 | 7.6, 7.6, 8.0 |
| Read p99, ms | 44, 44, 26 | 22, 22, 280 |
| Write p99, ms | 315, 60, 40 | 36, 35, 930 |
| Stolen cores | 2.9, 3.8, 0.7 | 2.6, 1.7, 3.4 |

In the dispatcher's third run, the virtual CPUs waited 55 s for the host, against 9 to 24 s in the other five.

Five nodes, a gateway and the generator on 2 cores, overloaded, in thousands of completed operations per second:

| | Goroutines | Dispatcher |
|---|---|---|
| `--mode batch --pipeline-gets --rate 1600000 --max-backlog 50ms` | 465, 464, 371 | 589, 580, 551 |
| `--mode single --rate 200000 --readers 384 --writers 128 --max-backlog 50ms` | 48, 41, 32 | 44, 49, 55 |

In the second row the generator alone took 15 to 20 us per operation, which is over a third of the two cores.

The goal was 3 cores, and it is missed. A profile of one gateway at this load, before the changes of the next section, had
45% in the turns of connections, 36% in the coordinator's loop, 9% in receiving from nodes and 7% in the Go scheduler. The
write system call was 20% of the whole, so 1.4 cores of 8 gateways by itself.

## Each change

CPU time per pipeline of 512 commands in `BenchmarkRequest`, client and kernel included, in four alternating runs on a
busy 2-core machine. Each row includes the earlier ones.

| Change | us |
|---|---|
| The dispatcher | 246, 242, 268, 245 |
| The coordinator copies small results straight into the batch | 302, 175, 180, 252 |
| Prefetching an ended call, and encoding short lengths without `strconv` | 245, 156, 161, 222 |
| A name table only while batches overlap | 227, 199, 227, 200 |

The noise exceeds each step, so no change has a proven gain by itself, and the last one may have none.

## Wrong guesses

- I expected fewer wakeups to lower the cost of pipelines too. With an instant backend they rose at first, because a round
  parses all connections before it answers any, and the state leaves the cache in between.
- A fixed 250 us of work per goroutine did not scale. With 64 connections of single `GET`s, a request took 9.6 to 11.3 us
  on 2 cores and 11.6 to 12.1 us on 8, where the goroutines took 3.5 to 3.9 us. The threshold now follows the dispatcher's
  busy time.

## Workers by busy time

The same machine type and commands, in three alternating runs. The rest of the system had changed in the meantime, and in
these runs no relay carried traffic, so the figures do not compare with the tables above.

| | Fixed threshold (5995ea8) | By busy time (2bb08db) |
|---|---|---|
| `BenchmarkRequest/GET`, us per request on 2 cores | 11.5, 11.5, 8.8 | 9.2, 9.8, 12.5 |
| The same on 8 cores | 11.7, 12.1, 11.5 | 5.6, 5.1, 5.1 |
| `BenchmarkRequest/Pipeline512` on 2 cores | 99, 94, 99 | 90, 75, 79 |
| The same on 8 cores | 35, 40, 33 | 39, 30, 30 |
| Cores of 8 gateways at 2 million operations per second | 10, 8.6, 8.2 | 8.5, 8.0, 8.0 |
| Read / write p99 at that load, ms | 13 / 23, 11 / 21, 10 / 20 | 11 / 23, 10 / 20, 10 / 20 |
| Everything on 2 cores, pipelined, thousands per second | 826, 712, 891 | 658, 763, 776 |
| The same with single commands | 56, 58, 50 | 51, 54, 50 |

From 2 cores to 8, single commands now gain 1.9 times and pipelines 2.7 times, against a goal of 3. The goroutines gained
3.7 and 3.5 times, so one saturated gateway on 8 cores is still slower than before for single commands. The change is kept
for the second row. It may cost a tenth of the pipelined throughput on 2 cores, where the ranges overlap.
