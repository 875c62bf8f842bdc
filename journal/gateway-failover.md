# Gateway readiness and failover

In 0.1.0, `/readyz` stayed 200 once a gateway had read the directory: with every node paused, and after the cluster was
erased. No proxy could take a useless gateway out of service.

## What ready means

| Option | Result |
|---|---|
| Every group has a quorum | Rejected. One failed group of 40 would take every gateway out of service. |
| Recent operations succeeded | Rejected alone. An idle gateway has none, and an unready one gets none, so it would never return. |
| Some group has a quorum, probed on each request | Chosen. The last responsive group is asked first, and the others after 100 ms. |

A probe that times out is ignored if operations succeeded meanwhile, so that overload cannot make all gateways unready.
A background probe every 4 s feeds the log and keeps the control connections open.

The delay after SIGTERM was first meant to apply only if `/readyz` had been polled regularly, to keep `dev` and the tests
fast. That makes the behavior depend on history, so the delay is unconditional and local clusters set it to 0.

## HAProxy

A paused gateway must lose its connections (`on-marked-down shutdown-sessions`), but a gateway that shuts down must keep
them until it has answered. HAProxy treats every 503 alike.

1. The first configuration accepted the body "shutting down" as healthy, and relied on redispatch once the port closed.
   Its first run passed, but in 2 of the next 8 a new connection was closed without a reply. The log of the second shows
   why: a check that failed just before the restart marked the server down after the new process had accepted connections.
2. The first guess at that cause was wrong, but found another fault. A restarted gateway listened before it had read the
   directory, and answered its first commands with `UNAVAILABLE`. It now tries its seeds once before it listens.
3. The shipped configuration uses `disable-on-404`, and the gateway answers 404 during shutdown if the check asks for that.

| Measurement (HAProxy 2.6, 2 shared cores, `.ci/clients -v -run HAProxy`) | Result |
|---|---|
| Paused gateway out of use | 1.65 s; 0.70 s just after HAProxy's start, when one failed check suffices |
| Gateway without nodes out of use | 1.26 to 1.28 s |
| 27 restarts: go-redis (321,586 commands), redis-py and ioredis | No error |
| The same restarts with node-redis and GLIDE added, at 20 reports per second | 1 and 2 errors |

Those two libraries do not resend. A command that crosses the close of its connection is lost, and RESP has no message
that announces a close. Only a proxy that parses RESP could hide it.
