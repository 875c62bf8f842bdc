# The acceptance test

## Problem

The test on 200 nodes was a page of shell commands. Faults were timed by hand against `--phase` windows, steal time was
sampled only in the steady phase, and no two runs had the same schedule. `bench` also ended with `PASS` after 15 million
failed operations, because that word described only correctness.

## No controller

| Option | Result |
|---|---|
| One machine sends commands to agents on the others | Not built. It needs an authenticated channel that can kill processes. |
| Every machine derives the same schedule from its flags and a shared start time | Kept. One machine is then the case in which all five hosts are local. |

Two steps cannot follow from the clock. A zone of a rolling restart must know that the previous zone has stopped, or
three zones could pass `check-stop` at once. The nodes must also outlive the workers' read-back. Each machine therefore
answers a TCP connection with one boolean and reads nothing. The handshake of that connection doubles as the measurement
of the network's round trip.

A rolling restart gets 30 s but can end after 5, and a p99 over the whole window would hide a slow tail. Reports
therefore keep a histogram per second, and the phases are computed after the merge, when the real end is known.

## Faults that touch only the test's processes

| Fault | Rejected | Kept |
|---|---|---|
| Stay dead for 10 s | `--restart-delay 10s`, which would delay the wiped node too | Pause the supervisor, kill its children, resume it |
| Cut-off | `ip rule ... blackhole` changes the machine's routing, misses the connections that the nodes open, and outlives a killed test | A socket filter that discards all input, attached through `pidfd_getfd` |
| Slow disk | A competing writer, which on one machine slows all five zones | A cgroup with a limit on writes |

The first cut-off failed with "operation not supported". Go opens listeners as Multipath TCP sockets, which accept no
filter, so the servers of a test with this fault run with `GODEBUG=multipathtcp=0`. With the disk limit, a node's sync
p99 was 119 ms against 21 ms for its neighbor, on a busy 2-core machine. Only version 1 of cgroups was available to test.

## The demo

`demo --max-p99 20ms` had passed 1 run in 6 on two cores. The guess was that its ten nodes each used both cores, and
that its generator collected garbage too often. Three alternating runs on two cores of an idle 32-core machine, both
with the new coordinator, show that the guess explains nothing there:

| Demo | Highest p99 of a phase, ms | CPU seconds |
|---|---|---|
| Unchanged | 11.6, 14.4, 13.4 | 34 to 38 |
| `GOMAXPROCS=1` for the nodes and `GOGC=400` (9d9d9d2, reverted) | 12.4, 13.0, 13.2 | 36 |

The highest p99 is always in the phase "restarted". In the second in which two nodes start and replay their disks, write
p99 is 20 to 26 ms, against 7 to 8 ms in most other seconds.
