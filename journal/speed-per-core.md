# Speed per core

## Problem

With five nodes and the generator on two cores, `GetAsync` and `PutAsync` sustained 315,000 to 425,000 operations per
second at p99 < 20 ms, and batches about 900,000. Both send the same frames, so the difference had to be in the client.

## Profiles

These are closed loops at `ec4e86b` (`quoreg bench --rate 1e9 --readers 8 --writers 8 --read-batch-size 1024
--write-batch-size 512 --cpu-profile PATH`, and `--pprof` for servers), on a 2-core VM at a load average above 30. Each
has only 70 to 200 samples, so it shows only large shares.

| Process | CPU per operation | Largest shares |
|---|---|---|
| Generator and client, `--mode async` | 2.2 us | Completing calls 20%, `admitCall` 10%, `startCall` 10% (monotonic clock 4% of the total), system calls 8% |
| The same, `--mode batch` | 1.0 and 1.5 us | `decideBatch` 22%, system calls 13%, copies 12%, `admitCall` 3% |
| Gateway, pipelined | About 1.6 us, and 0.6 in the generator | System calls 20%, `scheduleBatch` 14%, `sendReplies` 13%, copies 9% |
| Five nodes, batches | About 1.3 us | System calls 29%, cache misses in the table 14%, hashing 7% |

The batch, gateway and node profiles show nothing that is cheap to remove, and nothing was tried for them. An
asynchronous operation had its own pooled request, `pendingCall` and `Trace`. The caller allocated the request and the
loop released it, so the pool moved it between processors every time.

## Changes

All further figures are from a 32-core AMD EPYC (family 25) VM on a shared host, one system at a time. "910 (715–1,120)"
is the median and range of three runs. Rows of one table alternated on one VM. Rates are in thousands of operations per
second. No run found a wrong answer.

```sh
cd bench && go run . --records 100000 --trial-duration 500ms --phase-duration 3s --scenarios throughput --systems NAMES
```

1. **No wall-clock reading for reads** (`4b3b861`). No measurable gain: the peak of `quoreg-async` was 661 (380–696)
   before and 639 (579–953) after, with one run of each disturbed by other tenants. The guess that clock readings explain
   much of the gap was wrong. The change stays because it only removes work.
2. **Up to 32 asynchronous operations of one group share a call** (`8aae99d`). Each completes by itself, so a read does
   not wait for a write. An operation joins only within 100 us of the first, so a stalled loop cannot shorten its timeout.
   This doubled the rate:

| System | p99 < 20 ms | Peak | CPU at the peak, us |
|---|---|---|---|
| `quoreg-async`, before | 464 (398–595) | 898 (811–978) | 1.86 |
| `quoreg-async`, after | 910 (715–1,120) | 1,230 (1,230–1,320) | 1.47 |
| `quoreg-single` | 334 (286–374) | 421 (390–455) | 4.29 |
| `valkey-pipelined` | 275 (255–305) | 488 (457–569) | 3.49 |
| `gateway-single` | 51.8 (41.1–55.1) | 63.4 (54.6–65.7) | 28.5 |
| `valkey-single` | 26.2 (25.5–30.9) | 54.0 (42.9–55.8) | 33.3 |

Two variants were not built. With one completion per shared call, a read would wait for the writes beside it. With calls
shared across groups, one operation of a failed group would retain the memory of 31 others.

## The other interfaces

| System, at `eeed2ff` | p99 < 20 ms | Peak | CPU at the peak, us |
|---|---|---|---|
| `quoreg-batch` | 753 (733–788) | 1,450 (1,440–1,570) | 1.14 |
| The same in 0.1.0 (`3c3427a`) | 1,250 (805–1,310) | 1,590 (1,270–1,710) | 1.18 |
| `quoreg-batch-timestamps` | 972 (905–1,300) | 1,330 (1,060–1,350) | 1.33 |
| `quoreg-batch-tls` | 687 (620–776) | 1,160 (1,000–1,200) | 1.55 |
| `gateway-pipelined` | 658 (630–943) | 1,080 (958–1,190) | 1.53 |
| The same in 0.1.0 | 820 (645–843) | 897 (847–1,180) | 1.86 |
| `gateway-pipelined-tls` | 498 (461–601) | 707 (642–796) | 2.36 |
| `valkey-pipelined` | 169 (160–190) | 516 (499–541) | 3.23 |

Batches were slower than in 0.1.0 there, so that pair ran again on a new VM. Other tenants disturbed its first two rounds.

| System, at `3c047a9` | p99 < 20 ms | Peak | CPU at the peak, us |
|---|---|---|---|
| `quoreg-batch` | 629 (627–1,050) | 1,100 (1,010–1,470) | 1.62 |
| The same in 0.1.0 | 710 (534–925) | 1,200 (1,170–1,530) | 1.54 |
| `quoreg-batch --name-size 100 --value-size 1000 --bursts` | 143 (125–167) | 435 (371–492) | 4.49 |
| `valkey-pipelined` with the same flags | 47.2 (29.1–52.5) | 181 (120–191) | 8.71 |

Batches are no faster than in 0.1.0, and may be slower: the medians of all six runs are 743 and 865. The cause was not
found. The search with such short trials is noisy: timestamped writes sustained more than plain ones although they cost
more CPU time, and Valkey's median was 275 on one VM and 169 on the next. Against 275, batches reach 2.7 times Valkey's
rate and the gateway 2.4 times.

The following ran on the same VM as the last table, with these flags in place of `--scenarios throughput --systems NAMES`:

| Flags | Result |
|---|---|
| `--scenarios hot --rate 490000` | The other records' write p99 is 0.93 (0.74–1.08) times that without the hot record |
| `--scenarios client-scaling --cores 0-31 --cores-per-job 32` | 1,550 on 2 cores and 3,440 on 8; ratio 1.94 (1.74–2.23) |
| The same with `gateway-scaling` | 1,630 and 2,410; ratio 1.53 (1.36–1.64) |
| The same with `node-scaling` | 3,790 and 3,390; ratio 0.93 (0.62–1.00). One client reaches about that rate, so it may be the limit here. |
| `--scenarios idle --systems quoreg-single` | p50 in ms: Get 0.158 (0.152–0.178) and Put 0.84 (0.76–1.16); in 0.1.0, 0.150 (0.122–0.154) and 0.65 (0.63–0.77) |
| The same, with 5 ms between calls | Get 0.275 (0.250–0.375) and Put 1.28 (0.96–1.74); in 0.1.0, 0.280 (0.275–0.295) and 1.00 (0.92–1.06) |

`taskset -c 0,1 quoreg demo --max-p99 20ms` took 31 to 32 s and passed four times in five. The highest p99, always after
the restart, was 22.5, 18.6, 17.0, 14.4 and 14.0 ms. No operation failed.

## Not measured

One million records, timestamped writes through the gateway, the rate of a whole 32-core machine at p99 < 20 ms, and the
operations on 20 million names. Blocking calls, unpipelined commands, TLS and scaling have no profile here.
