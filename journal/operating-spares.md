# Operating spares

**Problem.** A dead host left every group at 4 of 5, and `status` exited with 0. With spares, an operator must also see that none is left, or why one waits.

| Decision | Rejected | Reason |
|---|---|---|
| `status --check` exits with 3, and also fails for a member that cannot store, or without a cluster. | Changing the exit code of `status` | Scripts of 0.4.0 run `status` on degraded clusters. |
| Members export the spares that they have heard from. | Metrics of the spare itself | A spare that is down, or has wrong seeds or certificates, must count as missing. |
| `QuoregNoSpare` compares the largest spare with the largest host. | Counting spares | A spare of three nodes that has replaced a host of two stays listed with one node, and cannot replace another. |
| That alert also fires in a cluster that never had a spare. | Firing only if there was one in the last days | It would go silent exactly when the gap has lasted longest. |
| A suspension has no end by default, and raises an alert after 12 hours. | A default end | Replacement would resume in the middle of long maintenance. |

## The fault `lose`

The spare runs on the machine of the host that it replaces, under another host name. A fleet then needs no further machine, and the spare gets the
cores and the disk that the dead host frees. A kill refuses connections at once, whereas a machine without power is silent; `cut` covers that.

It is the last fault but `grow`, because the others need the original hosts. A `cut` of 20 s got one of two nodes replaced, so a timed suspension
covers the earlier faults. A `resume` at the start of the fault would have put 200 TLS handshakes into a judged window.

The first run at full size replaced 40 nodes 3.0 s after `--replace-after` and failed no operation, but had a p99 of 305 ms. One other job was running.

| Step | Duration | Worst p99 of a second |
|---|---|---|
| Until three peers report the silence | 1.3 s | 27 ms, at the kill |
| Copy | 0.7 s | About 40 ms, with the start of the next step |
| Join, until all serve | 0.5 s | 415 ms, and clients needed another second to catch up |

A first guess was the coordinators' routing tables. A profile at a twentieth of the load refuted it: nodes took 70% of the CPU time, and gateways 14%.
Each seed node spent about 55 ms in TLS handshakes, because all 40 joining nodes announced themselves to the seeds at once.

With the joins spread over 3 s, four runs of `--writers 2000 --faults lose --duration 5s` failed no operation:

| All serve, after `--replace-after` | Read and write p99 during `lose` | In the next 5 s | Overall verdict |
|---|---|---|---|
| 6.3 s | 5.4, 17 ms | 6.8, 20 ms, and 21 ms in the affected group | Fails on latency and on the ratio, 1.55 |
| 6.0 s | 4.2, 15 ms | 4.5, 17 ms | Passes |
| 6.2 s | 6.1, 19 ms | 12, 19 ms | Fails on the ratio, 2.14 |
| 6.2 s | 6.8, 19 ms | 14, 19 ms | Fails on the ratio, 2.49 |

The phase includes the 6 s before the copy; its worst single second had a write p99 of 18 to 25 ms. Each failure comes from one stall in the 20th second.
In the last two runs, `GODEBUG=gctrace=1` showed the generator's only garbage collection of the measurement in that second: 26 to 27 ms on all 32 processors.
The scrape of all servers runs in the same process and second, and its garbage probably starts that collection. Moving the scrape out of the
generator's process has not been tried.

## The time between two faults

A killed host can need 5.3 s to serve again, and the next fault starts after 5 s. A longer gap would have taken the end of the recovery out of the judged
windows, so the schedule stays. `cut`, `disk` and `wipe` affect one of the two killed zones, and `roll` waits for `check-stop`, so the overlap fails no third
member. Nothing verified that; now the run fails if a member of a third zone does not serve 0.5 s before a fault.

## The soak test

Its short form suspends the spare until the host is dead. With `--replace-after 2s`, a busy machine could otherwise make it replace a running host.
With a seed it runs unattended, and crashes or pauses a host near each copy.
