# Admission of TLS handshakes

After a restart, a gateway with a quarter of a core and 10,000 TLS clients spent its CPU time on handshakes whose clients
had timed out. It now starts at most 32 handshakes at a time, newest first, and skips closed sockets. A handshake holds a
slot only between a read and its next read or write, so idle sockets hold none.

`go test ./test/gateway -run none -bench F58 -benchtime 1x` stops the gateway for 75 ms of every 100 ms. These are single
runs on a shared machine:

| Gateway | Clients connected after 20 s, of 10,000 |
|---|---|
| No limit | 1,152 |
| 32 slots, newest first | 1,539 |
| The same, with a client certificate that is loaded once | 1,348 |

The gain is not clearly above the noise, and no run was long enough to show that all clients reconnect. The guess that the
benchmark's certificate reloads were the bottleneck was wrong. The gateway was not profiled, and oldest-first admission
was not measured.
