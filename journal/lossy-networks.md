# Packet loss and moving partitions

**Problem.** With a reachable quorum, 5% loss raised p99 to 300 ms or more, and a partition that moved to two other hosts stalled all operations for 1 to 2 s.

**Cause.** Both are TCP's timers. A request is often the last packet of its flight, so only the retransmission timeout repairs its loss, and Linux keeps that
above 200 ms. It doubles during a partition, so a host that returns stays silent for about as long as it was cut off.

`BenchmarkLossyNetwork` in `test/stress` gave these values for the worst p99 of one second, in milliseconds. One client sends 10,000 operations per second with TLS to five
hosts with relays, on four cores of a busy machine with Linux 7.3. The loss is 5% in each direction. Each cell is one run unless it has a range.

| Design | All lossy | One cut off, two lossy | Two cut off, three lossy | Moving partition |
|---|---|---|---|---|
| Before | 374 | 414 | 718 | 1,514 |
| Timeout of 8 ms | 10 | 12 | 55 | 374 |
| Timeout of 12 ms, and a standby connection | 57 | 19 | 95 | 273 |
| Timeout of 8 ms, and a standby connection | | | | up to 67 in five runs |
| Final | 7 | 12 | 68 | 61 |
| Final, one group without relays | 20 | 25 | 97 | 16 |

## Loss: a socket option

`TCP_RTO_MIN_US` alone solves it, in about ten lines, and the kernel repeats only the lost segment. Repeating requests on a second connection was therefore
not built. The bypass of a relay already is such a repetition, and did not help: the second connection has little traffic, so each of its own losses costs 200 ms too.
The option needs Linux 6.15 at the sender, so older kernels keep the first row's figures for loss.

A first version reached the listeners of relays, but not the wrapped ones of nodes. One group then had 146 to 829 ms, and `ss` showed a timeout of 204 ms at one end.

## Partitions: a standby connection

A lower bound does not help after several doublings, and `TCP_RTO_MAX_MS` cannot be below 1 s. So a request that has lacked a quorum for 10 ms asks the kernel whether
its connections are in backoff, and dials a second one beside each that is.

- **Closing the first connection at once** was rejected on paper. A route that becomes 200 ms longer looks the same, and would lose its connection and get each request again,
  as in F95. The standby carries only an empty query, and takes over only if that is answered first. A request is thus repeated once, on a route that works.
- **Silence is no evidence.** A paused or overloaded process still acknowledges, and gets no standby.
- **A pending dial** counts only after a timeout, because on a saturated machine every dial looks pending.
- **Delayed stores.** A repetition takes the path of a request whose connection has failed: same tag, and only while an operation waits. The replaced connection is reset, which discards its output.

The simulator then showed calls of 101 ms, which may also explain the 273 ms above. A read whose quorum has stale members waits 100 ms for the others, which had just been cut off.
That wait now ends when their connections are in backoff.

## Cost

Only overdue requests run the new code. Two runs of the main job with the final code retransmitted 505 and 521 of 4.9 million segments. Their steady p99 was 14 and 5.5 ms for reads, and 33 and 16 ms for
writes. The first missed its targets, with batches that waited over 200 ms for an unknown reason. The second equals the runs of other builds in that hour. There was no paired run without the change.

## Backoff at the node's end

If a host loses only its large outgoing packets, its acknowledgements still arrive. Only the node's end of a connection is then in backoff, so the client dials no standby. If two other
hosts fail just after 6 s or more of such loss, calls time out for up to 5 s although a quorum is reachable.

Capping the timeout with `TCP_RTO_MAX_MS` at 1 s removed that: a recorded history of 45 s had 64 such failures without the cap, and none with it. **The cap was rejected**, because it also applies when the round trip
exceeds it. Plain TCP connections each repeated one request over 8 Mbit/s with a queue of 3 s, with the lower bound of 8 ms in both columns. Each cell is one run of 25 s.

| Connections and request | Goodput and retransmitted segments without the cap | With it |
|---|---|---|
| 5, 1 MB | 936 kB/s, 27 | 936 kB/s, 20 |
| 200, 10 KB | 930 kB/s, 2,300 | 335 kB/s, 11,546 |
| 900, 2 KB | 852 kB/s, 5,630 | 265 kB/s, 22,679 |

With the cap, a connection that is cut off also ends after 15 s. A standby for a silent member, once the other two that a quorum could use have failed, might cover the case without that cost. It was not built.

## What remains

100 clients with 8 operations per second each, on the same four cores, had 60 to 626 ms in the seconds in which the partition moved. They made up to 1,100 handshakes in such a second, which saturated the cores. At least 200 are needed;
the others are probably dials that complete when the hosts return. Before the limit of one pending dial per unreachable host it was 1,300 ms, but that run also had a heavier start.
