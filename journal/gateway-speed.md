# A cheaper data path in the gateway

## Problem

In the main job, eight gateways took 8.1 cores, and a prototype with one thread per gateway 4.7 (`host-data-path-time.md`). Batches per host set
did not change that by themselves, because the coordinator spent the saving on more flushes. A profile of 0.4.0 had 38% in the
coordinator, 25% in the connections to relays, 29% in the clients' turns and 5% in the Go scheduler. Outside system calls, no function had over 6%.

## Method

The machine is a virtual one with 32 cores of a Xeon (model 207), which other jobs shared. Runs one after another differed by more than most
changes. So a wrapper passed to `--server-binary` started different builds as the gateways of *one* run, and their CPU time and
stage histograms were compared. Two gateways of one build usually agreed within 1% on an otherwise idle machine. "Full size" is
`quoreg bench acceptance --writers 2000 --faults pause --duration 6s --fault-duration 5s`, in seconds 2 to 5, with 250,000 operations
per second and gateway. "Read time" is the mean sum of the five stages.

## Each change

| Change | Measurement | Before | After |
|---|---|---|---|
| Raw system calls for `TCP_INFO`, `poll` and `ioctl` | Five nodes, 197,000 operations/s, one processor, one run | 0.57 cores, 6,800 wakeups/s | 0.51, 2,800 |
| Prefetching the connection and its TLS ciphers | `BenchmarkManyTLSConnections`, three runs, us per request of 20 names | 10.4, 11.0, 14.1 | 8.5, 8.6, 9.8 |
| One goroutine for the dispatcher, the first loop and the node sockets (`reactor`) | Full size, two gateways each | 1.06 and 1.22 cores, 7,100 and 12,100 wakeups/s, read time 1.77 ms | 0.79 cores, 2,100 wakeups/s, 1.44 ms |
| No reading of run queue times above 0.7 cores | Share of the profile at full size | 0.9% | Not measured again |
| Reading the node sockets within the reactor's wait | One sequential SET with everything on one core, us, two processes each. Without a reactor it took 291 and 295. | 307, 309 | 296, 297 |
| A longer flush interval for a busy dispatcher | Full size, with 9 or more cores of other load | 0.89 cores, 4,800 frames/s, read time 4.7 ms | 0.73 to 0.85 cores, 3,500 frames/s, 5.0 to 5.4 ms |

### Raw system calls

The scheduler's monitor thread had 6.5% of the profile. It sleeps while the process is idle, but any system call that the scheduler accounts
for wakes it, and it then wakes about 60 times at its shortest interval. One `getsockopt` per pipeline of writes, 1,250 per second, kept it there.

### One goroutine

The same binary took 1.15 cores with two processors and 0.88 with `GOMAXPROCS=1`, in one run at the same median latency. The difference
was mostly user time, 0.75 against 0.58: each operation moved between two cores four times, and each handoff woke a thread.

| Option | Result |
|---|---|
| Stay on one processor up to a higher utilization | Rejected. In that run, both such gateways that had a garbage collection had a query p99 of 9 or 17 ms, against 1.6 to 1.9 ms with two processors; a profiler was attached to one of them. `GOMAXPROCS` cannot be raised during a collection, and handshakes and scrapes would block commands too. |
| Let whichever goroutine has an event run all stages | Not built. The runtime's poller wakes another thread whenever two sockets are ready, so the work would still alternate between cores. |
| Poll the node sockets every 250 us, as the prototype does | Not built. It wastes wakeups at low load and on long routes, and needs a second mode. |
| **Move the node sockets into an epoll instance of the dispatcher, and run the loop as its coroutine** | Kept. It has the CPU time of one processor, and a second one stays free for background work. |

A socket of the reactor implements `syscall.RawConn`, so package `transport` is unchanged, and the coordinator only gets another `Signal`. The order within an
iteration also helps: the clients are polled just before each flush, which took the input stage from 0.48 to 0.20 ms at the median.

### When to use more threads

The first rule released the reactor after 100 ms at 92% utilization, and took it back below 1.2 cores. On a slower machine (AMD EPYC) that was a trap:
a gateway needed about 1.05 cores, and after the release 1.1 to 1.2, which kept it there. A flush with 40 groups costs the gateway about 265 us whatever its size:
a cost factor of 3 instead of 2 took 840 flushes per second to 550, and 0.79 cores to 0.71, for 0.5 ms of read time. So a busy dispatcher now
lengthens the interval first, releases only when it is never idle, and returns sooner.

- Scaling that wait with the *measured* duration of a flush was wrong. With values of 16 KiB it halved the flushes and saved nothing, because their cost is in the bytes. 32 callers then
  completed 11,000 to 21,200 operations per second, median 13,400, against 15,900. The wait now follows the counts of connections and sections.
- With 20 cores of other load and six gateways, the new rule took 0.94, 0.95 and 1.33 cores per gateway and the first rule 1.53, but the read time was 4.3 to 5.3 ms instead of 3.2. The gateways
  kept returning to one thread, because CPU time understates the demand of threads that wait for a core. They now stay separate while the dispatcher alone is 70% busy.

## Costs elsewhere

One group without TLS, in tmpfs. The generator and the nodes shared the cores. The same build ran without and with the reactor, alternately, while other jobs
ran on the machine. The builds precede the two corrections of the previous section; only the row for 16 KiB has the first of them. Throughputs are thousands of operations per second in four to six runs, with the medians first.

| Case | Cores | Without | With |
|---|---|---|---|
| One sequential GET, us, two runs of two processes | 4 | 182–183, 194–199 | 182–184, 197–198 |
| One sequential SET, us | 4 | 426–429, 377–379 | 422–428, 386–394 |
| 64 callers with single commands | 4 | 44 (40–48) | 53 (49–58) |
| 512 callers with single commands | 2 | 90 (74–97) | 97 (86–105) |
| Pipelines | 2 | 541 (523–549) | 570 (505–618) |
| Pipelines | 4 | 1,052 (977–1,173) | 1,041 (998–1,173) |
| Values of 16 KiB | 4 | 11.9 (9.3–13.4) | 11.9 (10.1–12.9) |
| Values of 1 MiB | 4 | 0.31 (0.22–0.43) | 0.36 (0.22–0.40) |

Those callers saturate the gateway. Below saturation, large values were slower with the reactor (`large-values.md`).

On a machine that is short of cores, one thread gets a smaller share than several. At full size with 9 or more cores of other load, gateways with the final rules took 0.73 to 0.85 cores
against 0.97 and 1.17 without a reactor, but their read time was 5.0 to 5.4 ms against 4.0, and their input stage had a p99 of 7 to 9 ms against 4.

A saturated gateway with more than four cores was not measured. It releases the reactor, and then has one more handoff per long read than before.

## What failed

- **Huge pages for the Go heap** (`MADV_HUGEPAGE` and `MADV_COLLAPSE` on its mappings) gained 1 to 5% at full size, which is within the noise of that run, and nothing in the benchmark
  once the TLS state was prefetched: 8.8 to 9.5 us against 8.5 to 9.8.
- **A slice instead of the dispatcher's map of descriptors, and prefetching the handshake wrapper and the `tls.Config`,** were within the benchmark's noise, although the profile had 1.5% there.
- **Two reactors in a relay** gained no CPU time, whether they waited in the runtime's poller, in a raw `ppoll`, or also slept for 250 us: 1.12, 1.04 and 1.07 cores against 0.99 and 1.12, in one
  run on a busy machine. A relay already answers a query on the goroutine that reads it.
- **A record layer of our own in place of `crypto/tls`** was not built. All of that package's overhead beyond AES was 8%, prefetching addresses a part of it, and the code is security-critical.
- **I expected parsing, the name table and the responder to matter.** They are 1.1%, 1.0% and 1.7% of the profile. Garbage collection is not a factor either: a gateway allocates about 2 MB per
  second, including the scrapes of the measurement, and a collection takes 10 ms beside the dispatcher.

## The generator

The generator had no garbage collection during a measurement. Its eight loops poll every 400 us, and in the steady phase spent 0.2 to 0.8% of their time over 1 ms after their last
poll, at most 0.3% over 2 ms, and under 0.1% over 4 ms. It therefore adds about 1 ms to a p99, and was left unchanged. In the first second after a pause, those shares were 8%, 7% and 5%,
when the resumed nodes took every core.

## What stands in the way

With the reactor and the usual flush interval, eight gateways took 6.2 cores, against the prototype's 4.7 and 8.1 before. Reads took 1.7 / 5.0 ms in that run. The profile is flat:

| Part | Share | Of which |
|---|---|---|
| The coordinator's loop | 40% | 13% writing to relays |
| The clients' turns | 37% | 11% `sendto`, which on loopback includes the receiver's TCP, and 3% `recvmsg` |
| Reading from relays | 12% | 3% `recvfrom` |
| Sleeping and waking | 5% | |

System calls are a third of the whole, and AES 6%. A request already costs one read and one write. The same request that takes 9 us in the benchmark takes about 27 us in the main job,
probably because all processes compete for the caches and for the two hardware threads of each core; the machine has no performance counters. What is left is the 265 us per flush, which are 0.22 cores per gateway.
