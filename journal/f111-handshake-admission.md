# F111: Unlimited TLS handshakes at nodes and relays

**Found by:** A model, in the load test of `journal/store-phase.md`.

**Symptom:** Clients that started together kept the nodes busy with handshakes. With five nodes limited to 3% of a core
each, 200 clients with a dial deadline of 60 s needed 33 s for their first read, and 101 s after four nodes restarted.

**Cause:** All handshakes shared the processor, including those whose client had left. A client gave up a pending
handshake after 3 or 6 s and began another.

**Fix:** The gateway's limiter became the package `network/handshake`. Nodes and relays compute four handshakes at a
time, newest first, and skip abandoned ones. A client keeps a handshake that the other host has acknowledged. The same
test then took 18 s and 29 s. Each figure is from one run on two shared cores.

**Failed attempts:** With the default dial timeout of 2 s and a new `Dial` 100 ms after each failure, no client of 200
at 3%, or of 1,000 at 15%, read within 120 s, with or without the fix. At 15% the nodes stayed below their quota, and
the one process of all clients had under half a core, so that run decides nothing.

**Cost:** A server uses at most four cores for the first step of handshakes.

**Tests:** `transport.TestF111*`, and with the race detector `handshake.TestF111WriteAfterTheHandshakeDoesNotRaceWithRead`.

## Repeated calls of Dial

**Symptom:** On two busy cores, 100 clients repeated `Dial` with a timeout of 50 ms. After a minute and 15,314 failed
calls, 37 had connected.

**Cause:** Each timeout closed the connections, so the next call began every handshake again. While the clients' own
processors are the limit, no order of admission at the servers helps.

**Fix:** A `Dial` that times out keeps its connections and pending attempts for 5 s. The next one with the same seeds and
the same TLS configuration continues them. All 100 clients then connected and read within 10 s, after 1,236 failed calls.

These single runs used 32 cores, TLS, no relays and every node as a seed. All clients were in one process, whose limit
of 20,000 descriptors allowed no more nodes. Each passed.

| Clients, nodes, timeout of `Dial` | Until all have read | Failed calls of `Dial`, before and after the fix | Reads through two restarted zones |
|---|---|---|---|
| 1,000, 5 | 2.6 s | None after | Not recorded |
| 600, 15, 2 s | 5 s | 235 after | 0.9 s |
| 1,000, 15, 2 s | 20 s; 16 s before | 10,111 and 855 | 1.9 s |
| 1,000, 15, 100 ms | 16 s; 16 s before | 62,976 and 10,694 | 1.7 s |

The last two probably reach the descriptor limit until their idle connections to seeds close.

**Failed attempt:** The first version also used a directory that had arrived between two calls, so `Dial` succeeded after
every seed had died. A model acting as a tester found it. Such a seed is now asked again on its open connection.

**Cost:** A `Dial` soon after a partition can inherit TCP's retransmission backoff. Connections and goroutines outlive a `Dial` that has timed out by 5 s. A program that calls `LoadTLSConfig` before
each `Dial`, or exits after a failure, starts again each time.

**Tests:** `quoreg.TestF111*` and `faults.TestF111TLSClientsStartTogetherAndSurviveARestartOfTwoZones`, whose flags set its size.
