# The relay

## Problem

With 200 nodes and 8 gateways there are 1,600 connections, each of which carries a few operations per frame. Every frame
costs a TLS record, a packet and a wakeup of a node. A relay per host lets a gateway write once per host, and lets a node
wake once for all gateways.

## Structure

| Question | Choice | Rejected |
|---|---|---|
| Who connects? | The node dials the relay and announces its member and incarnation. | The relay dials: it would need to poll uninitialized nodes for their identity. |
| Two nodes claim one member | The higher incarnation | The later connection: after a restart of the relay, a retired node could win. |
| Sender IDs | A dense index and a generation | Close notices, which a full queue can drop. Without the generation, a late reply reaches another coordinator whose request has the same ID (mutation `relay-ignores-generation`). |
| A stable port | The supervisor keeps one accepted connection on it. | Passing the listener: while no relay runs, dials would hang in its backlog and not be refused. |
| Queue per node | The transport's 4 MiB, shared by all senders | A smaller one needs an option or flow control, and 4 MiB is already what one direct connection may queue. |

The transport used to flush a connection after each read, which would have sent a node its held requests after each of
its replies. `platform.BatchHandler` replaces that flush.

## Cost

`go test ./internal/network/relay -bench Forward -cpu 1` gave 122 to 137 ns per frame of 900 bytes, copy included, with no
allocation (235 ns in one of five runs on a busy machine). That turned out not to matter: under load, 69 to 78% of a
relay's time is in socket calls, and about a tenth in routing.

### When to pace

`platform.Pacer` waits only when flushes are expensive. A relay that flushes after each node's reply has cheap flushes and
makes nothing else, so it also paces while 20 requests are unanswered. A sequential caller never reaches that.
Three alternating runs on a 32-core AMD EPYC VM at 4e4165e, with
`quoreg bench acceptance --faults none --duration 6s --clients 8 --data-dir /dev/shm`:

| Rule | Replies per write | Requests per write | Cores of 5 relays |
|---|---|---|---|
| Cost alone | 7.6, 10.0, 8.1 | 4.2, 4.8, 4.3 | 3.2, 3.1, 3.0 |
| Cost or 20 unanswered requests | 12.4, 11.7, 11.2 | 4.7, 4.4, 4.7 | 3.3, 3.0, 3.2 |

Coordinators get about a quarter fewer writes to read. The expected saving in the relay itself did not appear. The clients
were saturated in all six runs, so their latencies say nothing.

### One socket per direction

Reads cost nearly as much as writes, although only a write should wake anyone. Linux raises `EPOLLOUT` on a Unix socket
each time its peer reads, and Go registers every socket for that event. Each reply therefore woke its node again. Now each
process writes to a socket that is not in its poller. One node, 1,500 empty queries 2 ms apart, on a busy 2-core VM, from
`/proc/PID/task/*/{status,schedstat}`:

| Written socket | Wakeups per query | CPU time per query, us |
|---|---|---|
| Polled | 2.02, 1.96, 2.03 | 79, 63, 67 |
| Not polled | 1.06, 1.07, 1.06 | 49, 44, 45 |

The price is a descriptor per node, and a blocked thread for each paused node whose socket is full.

## Latency

A relay adds two waits to each round, and a read of 20 names waits for the last of five relays.

- With 20 nodes at 2 million operations/s, read and write p99 were 8.5 and 19 ms directly, and 15 and 28 ms through
  relays, at 13.0 and 13.3 cores. Coordinators now use relays only for a flush to at least 5 groups.
- Replies are flushed when the last queried node has answered, or after 1 ms. Before, the first reply of a round left
  alone and the others waited for the pacer. The gain of this change has not been measured.
