# Admission of TLS handshakes

After a restart, a gateway with a quarter of a core and 10,000 TLS clients spent its CPU time on handshakes whose clients
had timed out. It now starts at most 32 handshakes at a time, newest first, and skips closed sockets. A handshake releases
its slot before a write or a read that may block, so idle sockets hold none.

`go test ./test/gateway -run none -bench F58 -benchtime 1x` runs the gateway under a cgroup quota, and first opens 200 idle
sockets. Clients retry for 90 s. These are single runs on a shared machine:

| Gateway | Connected clients | Duration | Peak resident memory |
|---|---|---|---|
| No limit | 1170 | Timeout | 1090 MiB |
| A slot is requested after the ClientHello is read | 3919 | Timeout | 184 MiB |
| A slot is requested before the goroutine starts | 10000 | 48 s | 236 MiB |

The guess that the limit alone would suffice was wrong. In a profile of the second version, handshake computations had 17%
of the CPU time. Most of the rest went to accepting, reading and closing about 2,000 abandoned connections per second, 11%
to `shutdown` alone. The kernel's accept queue, which is oldest first, held 3,896 of 4,096 connections. In the third
version, a waiting connection has no goroutine or TLS state, and an abandoned one is closed without `shutdown`. Handshake
computations then had 40%. These two changes were not measured separately, and oldest-first admission was not measured.
