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
the one process of all clients had under half a core, so that run decides nothing. That part is open.

**Cost:** A server uses at most four cores for the first step of handshakes.

**Tests:** `transport.TestF111*`.
