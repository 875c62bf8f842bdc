# Subscriptions in the gateway

Redis clients had to poll. The watch engine supplies events; this is about getting them to sockets without delaying the commands of other
connections, which share one dispatcher. All figures are from 3 cores that the clients, and any nodes, shared with the gateway.

## Where messages are encoded

`BenchmarkCommandsBesideSubscribers` feeds 200-byte events from scripted watchers, and times a PING per millisecond. Cores include the clients.

| Subscribers, messages/s | Final: PING p99, cores | Deliveries on the dispatcher | No release interval |
|---|---|---|---|
| 1, 500,000 | 0.34 ms, 0.50 | 0.33 ms, 0.43 | 0.33 ms, 0.50 |
| 300, 200,000 (two runs) | 0.6 to 0.9 ms, 0.84 | not run | 1.2 to 1.4 ms, 1.85 |
| 3,000, 500,000 | 2.4 ms (3.8 in an earlier run), 2.02 | 13.6 ms, 2.14 | 1.7 ms, 2.01 |
| 10 with 10,000 names each, 25,000 | 0.13 ms, 0.19 | 0.19 ms, 0.20 | 0.14 ms, 0.19 |

- Encoding is cheap, and one write per subscriber is the cost. With 3,000 subscribers, an iteration of the dispatcher took all of those writes.
  A delivery is therefore an ordinary turn that another goroutine runs. That needed no lock, because turns already exclude each other.
- The release interval halves the CPU time at 300 subscribers. At 3,000 it gains nothing on 3 cores, because the only worker is saturated
  and batches by being late.
- A goroutine and a channel per subscriber, which was not built, would need a lock around the socket and a second ordering of replies.

## A storm of subscriptions

The worst gap of the first version was a restart, after which 3,000 connections subscribe to 100,000 names, one per command. Two alternating
runs of each version, on five real nodes:

| | One watcher per command, on the dispatcher | One watcher per connection, in deliveries |
|---|---|---|
| Slowest GET, 3,000 connections | 302 and 270 ms | 48 and 57 ms |
| Slowest GET, one connection | 53 and 70 ms | 41 and 41 ms |
| CPU time, one connection | 1.63 and 1.76 s | 1.06 and 1.04 s |
| Resident memory, one connection | 286 and 279 MiB | 166 and 166 MiB |

The two changes were measured only together. A watcher per command had seemed simplest, because it could wait for its own confirmation. It cost
1.3 KiB per name, five times what the budget counted, and needed a queue to order the markers. Adding names to the shared watcher only when
their reply is encoded gives the same order without that queue. The remaining 40 ms also occur with 1,000 names per command. Their
cause was not isolated.

## Other sizes, on five real nodes

| Case | Result |
|---|---|
| `quoreg watch` of one name, until `synced` | 12 ms |
| A hash tag with 25,000 of 1 million names | 0.10 s |
| A prefix with none of 1 million names | 0.86 s: each node passes over its table |
| 1 million names: text, JSON, `PSUBSCRIBE`, confirmation of notifications | 2.8, 2.9, 3.1 and 3.4 s |
| 300 subscribers of 40 regions, 20,000 writes and 150,000 messages per second | From sending a SET to its message: 13 ms, and 23 ms at p99. GET p99 4.2 ms. |

Notifications read a snapshot only to discard it. A watcher that took its starting point from the listings would confirm sooner.

## Decisions about the protocol

- **Notifications are confirmed late.** They have no snapshot, so a change before the end of the discarded one would be lost. A timeout with an
  error was rejected: a library that subscribes again after a reconnect may ignore the reply, and would stay without a subscription.
  For the same reason, each temporary failure also closes the connection.
- **Programs write before that confirmation,** because go-redis and redis-py do not wait for it, and Redis is quick enough. Up to 1,024
  discarded versions with a timestamp after the command are therefore sent. That is best effort, and the manual does not promise it.
- **Patterns need SCAN.** Users may run the subscription commands unless a rule removes them, so `~* +get` would otherwise have gained a way
  to list names. Channel rules stay without effect: a saved `resetchannels` would forbid all watches, and a channel shows nothing that GET and SCAN do not.
- **Changed rights restart a pattern.** Filtering alone would leave a client with stale names that it has lost, and without those that it has gained.
- **A pattern is split at its first colon.** A strict glob lets the star of `__keyspace@*__:driver/*` cover a part of a name, which would make
  that common pattern watch the whole cluster.
