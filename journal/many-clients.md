# Thousands of Go clients

**Problem.** 3,000 Go clients with TLS that started together against 200 nodes never recovered, at only two operations per second each.
The measurements are from `BenchmarkManyClients` in `test/stress`. Clients, nodes and relays share one machine with 32 virtual cores.

**Cause.** Handshakes were half of the CPU time in a profile of the start. One takes 1.0 ms at its two ends together on an idle core, and about
2.5 ms on the saturated machine. Late replies caused further ones, in five ways:

| Source | Handshakes per client |
|---|---|
| Until a host's relay had answered, each member was dialed. | Up to 200 |
| A request that was 4 ms late bypassed its relay, and all budgets ended after 100 ms. | 5 per operation |
| A request that was 200 ms late refreshed the directory from a seed and a random node. | Up to 10 per second |
| After a failure of the relay, each member stayed direct until a probe had returned, so its next request dialed it. | 40 per restarted host |
| No such connection was closed. | |

**Limit.** A client needs ten handshakes: one with each of five seeds, which shows that they are in one cluster (F145), and one with each relay.
For 3,000 clients that is 30 s of CPU time at the idle cost, or 1 s of this machine. A seed with one processor needs 1.5 s for its share.

## Design

`docs/internals/pacing.md` has the rules. Two ideas carry them.

- **Credits.** A client earns a dial per eight requests. That bounds the handshakes of a fleet by its load, whatever the number of clients, and
  leaves a gateway its bypass within milliseconds.
- **Without a credit, a dial must be necessary.** Three members must have failed or have been silent for longer than the client's recent round trips explain.

A late relay cannot be told from a paused one, because both kernels acknowledge. "Bypass only while other hosts answer" was therefore rejected:
it fails P3 when all five relays are paused. Waiting is the only test, and the rules choose how long.

## Results

| 3,000 clients, 200 nodes, 6,000 operations/s | Before | After |
|---|---|---|
| Failed calls that began in the first 2 s | 1,441 | 47 |
| Failed later calls, of about 170,000 | 149,991 | 0 |
| Slowest `Dial` | 12 s | 2.1 s |
| Handshakes per client for the start | over 100 | 11.8 |
| Sockets per client at the end | 63 | 5.02 |
| Memory per client | 1,574 KiB | 375 KiB |
| Worst p99 of a second while two hosts restart | no recovery | 242 ms |

These are single runs. A later one, with the standby connections and the periodic directory exchange, had 144 early failures, no later one, 14.6 handshakes and a p99 of 120 ms in the restart.
That exchange keeps a sixth socket open. An early call can fail up to 2 s after it began.

The steps below used 400 clients on four cores of a busy machine, with 100 nodes and 800 operations/s (A) or 200 nodes and 400 (B).

| Step | Load | Failed calls after 2 s | Handshakes per client for the start |
|---|---|---|---|
| Before | A | 9,332, no recovery | over 100 |
| Credits, relay ports from the seeds, one discovery per host, idle timeout | A | no recovery | about 90 |
| A relay in its handshake gets half of the timeout | A | no recovery | about 110 |
| No dial while even the first replies are late | A | 52 | 20 |
| No optional dial without a credit; a sync takes the route of the reply that causes it | B | 5 and 2 | 14 |
| The ports of late seeds are used too | B | 0 | 11 |

## What failed, and what was left

- **A wait of at most half the timeout** protects P3, but is metastable: once every operation takes 1 s, each one dials five nodes. The wait is therefore longer
  while the first reply to the latest answered request was late too. One prompt reply ends that. A relay that pauses just after a stall of all five can
  still make one operation time out.
- **The peak of all round trips** would follow a resumed minority, and a bypassed request's round trip includes the wait for its relay. Both would delay the next bypass, and are left out.
- **The duration of the whole `Dial`** as the first estimate included the waits for paused seeds, and delayed bypasses by up to 200 ms in the simulator.
- **Cheaper handshakes.** Four ECDSA verifications are 35% of one, the key exchange about 35%, and reading the certificate files 6%. Nothing large can go
  without weakening the checks (`tls.md`).
- **Directory loads** were under 3% of the start, and the clients' syncs 4% of a restart. Redials of a stopped host are refused without a handshake. They stayed as they were.

**Cost.** A client with few calls waits about 50 ms once when a quorum needs a paused or firewalled relay, and 1 s if it was paused before the client connected. While a relay is paused, such a client
sends that host no stores unless a quorum needs them, and repair supplies them.
