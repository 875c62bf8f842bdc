# The packages of the gateway

## Problem

`internal/gateway` had 67 files of production code. The rules for delayed writes (R24) were in ten of them, and shared their state
with the socket, the reader and the calls. A test of one rule needed a server, a TCP connection and a write to a private field at the right
moment. No test showed the decision as a whole.

## The interface of `delayed`

The gateway keeps the I/O, the memory and the timers, and reports facts. The package keeps every time and flag of R24.

| Type | Scope | Methods |
|---|---|---|
| `Monitor` | The process: pauses and known versions | 2 |
| `Tracker`, `Timing` | One connection, and one read | 16, 2 |
| `Check` | The writes of one call: `Apply`, `Wait` or `Refuse` | 6 |
| `WaitQueue` | The writes that wait for a close | 3 |
| `Clock`, `Socket` | What the caller provides | 2, 3 |

`Tracker` is larger than intended, because R24 acts at three points: the read, the parser and the decision. Its tests are lists of events on a
simulated clock and socket, and run in 50 ms. Of 24 conditions that were removed one at a time, the first tables missed three, which now have rows.

These interfaces were rejected by reasoning, and not built:

| Option | Flaw |
|---|---|
| One pure function from a struct of facts to a verdict | Three of the facts are system calls, which an ordinary write never makes. The struct would make them for each write. The rules that derive the facts, which are the hard ones, would stay outside. |
| The package owns the reader and its queue. | It would need the input budget, the buffer pool and the bulk slice, and each read would go through an interface. |
| One `HandleEvent` method that returns actions | The decision runs on the coordinator's goroutine, concurrently with a turn. One entry point would hide which calls may overlap. |
| The real clock, and `synctest` in tests | The monotonic origin of `platform.System` is outside any bubble, and a test with real sockets could not simulate a pause. |
| Exported setters for the existing tests | The fields would be shared again. Those tests now report a late read, or advance the `Clock`. |

## Cost

The binaries before and after ran alternately, 15 times each, on one core of a machine with a load average of about 35. The table has the
medians and ranges of `go test -bench 'Request$|ManyTLS' -benchtime 0.3s -benchmem ./internal/gateway`, in microseconds per request.

| Benchmark | Before | After |
|---|---|---|
| `Request/GET` | 6.80 (6.63 to 7.94) | 6.87 (6.68 to 8.15) |
| `Request/SET` | 6.97 (6.72 to 8.31) | 6.85 (6.70 to 7.50) |
| `Request/MGET20` | 10.17 (9.87 to 11.62) | 10.23 (10.02 to 14.18) |
| `Request/Pipeline512` | 158 (150 to 194) | 155 (149 to 167) |
| `ManyTLSConnections/MGET20` | 9.63 (8.85 to 11.04) | 9.87 (8.77 to 15.13) |
| `ManyTLSConnections/SET50` | 20.7 (19.7 to 34.8) | 21.0 (20.1 to 22.5) |

The medians differ by -2.2% to +2.5%, which this noise cannot resolve, and those of the allocations are equal. A first series of five runs on four
shared cores varied by up to 78% within one binary. After all the moves below, 12 further pairs, which include other changes, differed by -4.0% to +3.7%.
A plain `GET` was about 1% slower in both long series, so a cost of that size is possible. The clock is now read through an interface, once per turn and once per batch. The checks per command are inlined.

Nine scripts that reproduce earlier faults on real processes passed before and after. A model acting as an independent tester compared the decision
clause by clause, and lost none of 2,200 newer writes behind pauses and slow links.

## The other packages

`poller`, `pool`, `clusterbackend`, `slowlog`, `namecount` and `topology` needed nothing of a connection, and moved with their logic unchanged.
With their comments and declarations, the gateway and its packages grew by about 5% in lines. Its own directory still has 56 files, because these parts stayed:

| Part | Reason |
|---|---|
| `INFO`, `COMMAND`, `CONFIG`, `CLIENT` | They read the server's counters, the command table or the sessions. An interface would repeat those. |
| Budgets and the throttle | Their limits are fractions of one another, and belong in one file. |
| Receiver, executor, scheduler and responder | They share each `batch` and `access` by pointer, so nearly every field would be exported. |
