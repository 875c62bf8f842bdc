# Load generator

Unless stated, figures are CPU time on a 2-core VM that other builds and tests kept at a load average of 15 to 55.

## Problem

The generator shares 2 cores with five nodes at about 1 million operations/s, and must check every answer. Its budget
was 0.15 us per operation.

## Cost

`go test ./internal/loadgen -run '^$' -bench Generator -benchtime 1x -count 3 -cpuprofile cpu.prof`, one case at a
time, against an array of locked records. The generator's share is `sendRequests` minus the target in the profile.

| Records | Request | With the target, us | Generator alone, us |
|---|---|---|---|
| 100,000 | up to 1,024 | 0.21 to 0.31 | 0.08 |
| 1 million | up to 1,024 | 0.29 to 0.36 | 0.10 |
| 100,000 | 1 | 0.49 to 0.56 | 0.32 |
| 1 million | 1 | 0.65 to 0.79 | 0.41 |

Single requests miss the budget: each needs a clock reading, a lock and a histogram update, and its cache misses cannot
overlap with those of other names. This target never blocks, so the figures exclude parking a goroutine.

These choices were made by reasoning; their alternatives were not built.

| Choice | Alternative | Reason |
|---|---|---|
| The backlog is the distance between a schedule and the clock | A queue of requests | Overload takes no memory, and batches grow by themselves. |
| Each operation of a batch has its own scheduled time | Scheduling whole batches | That hides the time to fill a batch: 41 ms for 4,096 operations at 100,000/s. |
| Zipf by interpolating 4,096 quantiles (32 KiB) | An alias table | 8 MB and a cache miss per draw at 1 million records. |
| A sparse histogram with decimal bounds | HdrHistogram | It is its own mergeable JSON form, and 20 ms is a bucket edge. |
| SVG written directly | gonum/plot | Every node process would link its fonts and rasterizer. |

## Thousands of connections

At 2 million operations per second over 3,500 TLS connections, a goroutine per connection took 4.4 to 6.6 cores of a
32-core AMD EPYC virtual machine. The goal was 2.

**Fewer processors failed.** The first attempt (fc00e35) used raw socket calls, parsed replies in place and set
`GOMAXPROCS` to 5. On a host that stole 5 to 12 cores it took 2.3 to 3.0 cores, but completed only 1.2 to 1.9 million
operations per second against 1.5 to 2.1, and about 1 million with 3 processors. A generator that saturates measures
itself, so the limit was removed. The other two changes were not measured alone.

**Event loops worked.** On a quiet host, 37% of the profile was the Go scheduler. Each request is now a coroutine
(`iter.Pull`) of an epoll loop, which keeps the blocking parser and `crypto/tls` unchanged. A loop sleeps for a fixed
400 us, so that no reply has to wake it. Sessions with their buffers are reused last in, first out, while the
connections still rotate. Record state is prefetched. Three alternating runs with the same servers (20 nodes, 8
gateways, tmpfs, under 1 core stolen) measure these changes together:

| Generator | Cores | Read p99, ms | Write p99, ms |
|---|---|---|---|
| A goroutine per connection | 6.3, 6.5, 6.6 | 13, 13, 13 | 24, 22, 22 |
| Event loops (bc9f162) | 4.2, 4.1, 4.2 | 14, 12, 13 | 22, 19, 21 |

The goal is missed. The 85,000 requests per second need 170,000 socket calls of about 8 us, which is 1.4 cores before any
encryption or check.

## Waking fewer goroutines for single calls

A blocking call parks twice: in the client, and in the generator until its next request. With `Shape.WakeDelay` of 2 ms,
a goroutine that has just finished takes most requests itself. The peer comparison tries it as one of four
configurations. Its gain at p99 under 20 ms was not measured alone.

## Checking concurrent writes in constant memory

"A read returns at least the last acknowledged version" is wrong when two writes of a record overlap, because either
may win. Each value therefore carries the oldest version that was in flight when it began, and that raises the floor.
Without overlap the two rules are equal.

## Porcupine was too slow for 8 concurrent writers

The guess was that two reads per version and segments of 512 versions would suffice. The test with 20 random histories
of up to 59 clients then took 110 s of wall time: after a wrong order of two writes, the search tried every subset of the
pending operations before the contradicting read returned. The model now counts the reads of a uniquely written value and
refuses a store while one is missing. The same test takes 0.5 s (0.25 s of CPU time). With that rule the search ends at
the Put before a stale Get, so the report of a violation comes from a second search without it.

## The peak needs a fixed mix

The first design for the peak saturated readers and writers independently. A store with fast reads and slow writes
would then be measured almost on reads alone. The closed loop now lets neither kind lead by more than 1%. A limit of 1%
alone ramps up over hundreds of ticks from zero, so a lead of one request per session is always allowed.
