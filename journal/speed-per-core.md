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

Batches are no faster than in 0.1.0, and may be slower: the medians of all six runs are 743 and 865. The second round, below,
confirms it. The search with such short trials is noisy: timestamped writes sustained more than plain ones although they cost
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

## Second round: CPU time per operation

### The regression, and the tail

`quoreg bench --mode batch --readers 8 --writers 8 --read-batch-size 4096 --write-batch-size 4096 --batch-delay 2ms
--duration 4s` ran against `GOMAXPROCS=1 quoreg dev`, all on two cores, at a fixed rate. CPU time is that of both cores for
the whole command. Each pair of rows alternated on one VM.

| Version | Batches at 1,000: CPU, s | Write p50, ms | Gateway at 800: CPU, s |
|---|---|---|---|
| 0.1.0 (`3c3427a`) | 6.2 (6.0–6.7) | 4.4 (4.1–4.5) | 6.5 (6.1–6.6) |
| `2c69745` | 7.4 (7.3–7.5) | 6.3 (6.2–6.6) | 6.9 (6.1–7.7) |
| `2c69745` | 7.7 (7.3–7.9) | 7.9 (7.3–11.2) | 7.0 (6.7–7.1) |
| `25865d4`, with changes 1 to 6 | 6.4 (6.1–6.8) | 5.3 (5.0–5.4) | 6.3 (5.6–6.4) |

Batches did regress, by 19% of CPU time; for the gateway the ranges overlap. The commits between were not bisected, and
no function had over 6% of the profile. The changes below recover about that much.

The tail is a backlog that drains slowly. At 1,400 the cores are about 90% busy, and p50 is 5 to 19 ms while p99 is 30 to
52. Three things were seen to start or prolong a backlog:

- **Other tenants.** Within one search, the same gateway load took from 1.25 to 1.64 us per operation.
- **Page faults.** A backlog grows the heaps, and fresh memory costs 3 to 12 us per page here. Runs with a bad first second
  had 50,000 to 130,000 faults, and the quietest ones 28,000 to 46,000.
- **Collections.** `GetMany` allocates 140 bytes per name, and a mark phase of the generator lasted 12 to 30 ms.

### Profiles

These are `perf record -a -g` at `2c69745` on a busy 2-core VM, in ns per operation, and about 1.8 times those of a quiet
one. The last two rows are from after change 5.

| Load | Generator and client | Gateway | Nodes |
|---|---|---|---|
| Batches | 910: `decideBatch` 220, kernel 210, `fillBatch` 110, the map of `PutMany` 50 | | 1,160: queries 330, kernel 290, merges 220, admission 110, rotation 65, compaction 60 |
| Pipelined | 310 | 1,170: kernel 310, name table 100, collector 90 | 1,710 |
| Asynchronous | 1,370: kernel 270, clock 65 | | 1,410 |
| Blocking | 5,700: channels and scheduler 1,700, first use of each stack frame about 900, `admitCall` and `finishCall` 440 | | 1,880 |
| Acceptance load with TLS, 10 nodes | 1,780: kernel 840 | 2,920: kernel 1,140, `crypto/tls` 450 | 2,780: kernel 800, compaction 290, rotation 150 |
| Unpipelined | 25,000: kernel 19,000 | 27,000: kernel 20,000 | 11,000 |
| 1 kB values | 3,040: kernel 1,390, copies 440 | | 3,810: kernel 1,690, copies 600 |

On that VM, a dependent load took 8 ns within 1,024 pages, and 230 ns within 8,192 (25 with huge pages). With 64 prefetches
at a time, a random item of one or three cache lines took 11 or 13 ns. Dependent misses therefore matter and sizes hardly
do, so `abd.Operation` kept its size.

### Changes

"Side by side" means that both versions ran at once on the busy VM, so that they shared its noise. Those are single runs.

| | Change | Its own gain |
|---|---|---|
| 1 | One table lock per 64 names, an overwrite without a second lookup, a prefetch loop whose branches do not depend on alignment, and placements stored as runs (`cd85f77`) | Lookup from 130 to 100 ns, and merge from 203 to 123 (`go test ./internal/storage/table -bench .`, 100,000 records) |
| 2 | Tasks by value, progress inside the call, a shortcut for unanimous Gets, one check of R24 per call and turn, and blocking callers that wake and prefetch each other (`a8bc484`) | `abd` from 163 to 111 ns (`BenchmarkRounds`). Blocking client from 7.1 to 4.8 us side by side, with 3 to 5. The parts were not timed separately. |
| 3 | Live bytes per segment, so that a dead one needs no scan, and segments of twice the size (`a9ca0ae`) | Compaction from 60 ns to under 3, and rotation from 65 to 41. Files shrank too little after deletes until `oversizeFactor` fell to 2. |
| 4 | A pool of batches per phase (`1d8395e`) | Not measured alone |
| 5 | Prefetching TLS state and batch buffers; huge pages for the generator's arrays (`fb1c2a1`) | Gateway 4% and generator 5% side by side, while the unchanged nodes took 3% more |
| 6 | Prefetching the next caller's goroutine (`1426cee`) | 8% and 1% of the blocking client in two runs |
| 7 | Gateway pools by size (`a87f718`) | RSS from 165 to 120 MB at the peak, with equal CPU time |

With 200 nodes on tmpfs, changes 1 to 6 lowered gateways from 7.4 (7.2–7.5) to 6.9 (6.7–6.9) cores, and the generator from
3.8 (3.7–4.0) to 3.6 (3.3–3.6). The aim was a third. The kernel, TLS and wakeups are two thirds of a gateway there.

### What failed

| Attempt | Result |
|---|---|
| Collapsing the Go heap into huge pages (`997f247`) | The same peak and the same cores with 20 nodes. Each collapse stalled the process, so write p99 at 1,000 rose from 8–16 to 34–46 ms. |
| Interleaving the table's prefetches with the work on earlier names (`b8ee2e9`) | Nodes took 22% more. I had expected the work to hide the misses. A prefetch seems to wait for its page walk, so only adjacent ones overlap. |
| One assembly loop for all prefetches of a chunk; loads in their place; `PREFETCHT1` | 1% less; about 20% more per lookup; 35% more. These were not committed. |
| xxHash of short names inlined in Go | 8.8 ns against 7.6 for the library |
| Sending a queue early only from 4,096 operations (`4f3b106`) | No difference beyond the noise |
| Asynchronous calls without a clock reading each | Not kept: a stalled loop would lengthen their timeouts. |

### Results

The ratio is that of the medians. No run found a wrong answer. The gateway now has its default `GOMAXPROCS`; the earlier
tables gave it 1.

| `a87f718`, the command above | p99 < 20 ms | Peak | Ratio | Target |
|---|---|---|---|---|
| `valkey-pipelined` | 232 (216–292) | 510 (453–516) | | |
| `quoreg-batch` | 1,170 (1,030–1,370) | 1,610 (1,590–1,650) | 5.0 | 6, missed |
| `gateway-pipelined` | 859 (824–1,030) | 1,100 (1,070–1,340) | 3.7 | 5, missed |
| `quoreg-async` | 1,070 (737–1,180) | 1,390 (1,350–1,500) | 4.6 | 4 |
| `quoreg-single` | 430 (344–452) | 608 (585–614) | 1.85 | 2, missed |

The next two tables used `--trial-duration 300ms --phase-duration 2s`.

| `060a46d` | p99 < 20 ms | Peak | Ratio | Target |
|---|---|---|---|---|
| `quoreg-batch` | 1,130 (1,020–1,240) | 1,590 (1,250–1,760) | | |
| With timestamps | 1,080 (1,020–1,120) | 1,550 (1,500–1,640) | 0.96 | 0.9 |
| With TLS | 1,090 (598–1,100) | 1,200 (934–1,220) | 0.96, but 0.75 at the peak | 0.9, missed |
| `gateway-pipelined` | 923 (840–1,040) | 1,100 (1,030–1,380) | | |
| With TLS | 619 (488–905) | 907 (774–919) | 0.67 | 0.9, missed |
| `valkey-single` | 32.1 (28.9–40.2) | 52.9 (31.2–56.6) | | |
| `gateway-single` | 51.2 (45.2–59.7) | 63.9 (46.6–76.1) | 1.6 | 2, missed |

| `9594ce1` | p99 < 20 ms | Peak | Ratio |
|---|---|---|---|
| `--records 1000000`: `valkey-pipelined` | 218 (202–274) | 414 (341–479) | |
| `quoreg-batch` | 984 (773–1,120) | 1,380 (1,200–1,630) | 4.5 |
| `gateway-pipelined` | 857 (359–944) | 1,200 (1,140–1,300) | 3.9 |
| `quoreg-async` | 860 (510–1,110) | 1,320 (1,240–1,450) | 3.9 |
| `--name-size 100 --value-size 1000 --bursts`: `valkey-pipelined` | 41.1 (27.6–59.2) | 157 (155–204) | |
| `quoreg-batch` | 185 (161–213) | 509 (464–549) | 4.5 |

From 2 cores to 8, a client gains 1.85 (1.79–1.86), a gateway 1.72 (1.59–1.86) and a node 1.17 (1.14–1.20), against a target
of 3. They end at 3,350, 2,750 and 3,760, so something that they share, such as the disk, may be the limit.

### What remains

- An operation moves about 390 bytes through sockets, and TLS encrypts and decrypts each one. Without the fingerprint of
  each entry, that would be 8% fewer. Nothing was tried for the kernel time of unpipelined commands.
- The table's indexes are in small pages. In the trial of huge pages, nodes took about 6% less.
- Not measured: blocking and unpipelined calls with 1 million records, other interfaces than
  batches with large values, and timestamped writes through the gateway.

### Scaling

On 8 cores, a profile shows the client using 4.4 of them and the gateway 3.5. Over half of that is in the event loops, and
half of the loops' time is in socket writes and the wakeups that they cause. Three nodes used 1.8 cores in all, so
`node-scaling` measures its closed loop and the disk, not the node.

A loop is added at most every 250 ms, so trials of 300 to 500 ms end too early. These are single runs with trials of 1.5 s on
a quiet host, in millions per second on 2 and 8 cores:

| | Client | Gateway |
|---|---|---|
| Disk | 3.04, 7.55 | 2.89, 5.23 |
| tmpfs | 2.70, 8.72 | 2.07, 6.04 |
| tmpfs, with a new loop from 45% busy time in place of 75% (not kept) | 2.30, 7.46 | 2.97, 6.70 |

The earlier loops gained nothing clear, and would double the frames of a large cluster sooner.

For unpipelined commands I tried a flush interval of 24 times its cost, up to 3 ms, to save wakeups of the nodes. Peaks were
31.5, 27.8 and 30.8, against 28.0, 30.1 and 24.3. The simulator loaded the other cores meanwhile, so this shows nothing, and
the change was not kept.

## Third round

These runs used AMD EPYC VMs of family 26. Their speed varied by a factor of 2 within minutes, so small changes were compared
side by side on two cores, at a fixed rate. Equal code then agreed within about 3%.

### Profiles and designs

| Case | Profile, ns per operation on a busy VM | Design | Its own gain |
|---|---|---|---|
| Batches | Nodes 1,190: kernel 430, table lookups 290, hashing 85. Client and generator 1,000: kernel 305, `decideBatch` 220, page faults 60. | Indexes in huge pages (kept) | Nodes take 2 to 5% less in four runs. It costs up to 4 MiB per node. |
| | | Queries carry the hash in place of a repeated fingerprint (`fb68b5e`) | Under 1%. I had expected 4% of the nodes' time. |
| | | A build with profile-guided optimization | None, and the build took 95 s |
| Pipelined | Gateway 1,040: kernel 330, `decideBatch` 150, scheduling 120, results 110, parsing 100 | The same three | The same for the first and the third; the second was not run |
| Unpipelined | Gateway 29,000 and generator 25,000, three quarters in the kernel. Nodes 16,000, half for commits. | A flush interval of up to 3.5 ms under queueing | No CPU time, and 1 to 2 ms more latency |
| | | A gateway with both processors | Write p99 near saturation of 25 to 30 ms against 29 to 46, but 6 to 17% more CPU time in a pipelined gateway. As a compromise, a processor is now added from 70% in place of 80%, which was not timed alone. |
| Blocking | Client and generator 4,500: channels and scheduler 1,150, the loop 1,250. A fifth of the machine was idle. | Ending waits in a closed loop (`blocking-callers.md`) | 2 to 5 times with up to 64 callers. No gain was shown with thousands. |
| TLS | AES-GCM 480, further system calls about 200 and copies 110, of 4,200 | 256 KiB per system call (`f07bea1`) | Under 1%. These kernels have no TLS offload. |
| One node on 8 cores | The merge waited for the cell lock for about 30% of the time. | Spinning before sleeping (kept) | Without sockets, 8.3 (8.1–8.5) against 6.4 (5.8–6.8) million per second. The merge is still serial. |
| Client and gateway on 8 cores | Above, under Scaling | Doubling the loops (kept) | Not timed alone. The gains are now 2.4 and 1.9, or 2.8 and 2.5 on tmpfs. |
| 32 cores | Half of the cores were idle at 8 million per second. Of the remainder, system calls had 30%, lookups 14% and `GetMany` with its allocations 8%. | `--mode async`, which allocates nothing; fewer callers on 12 clients | 6.0 million, with 19 cores in the clients; 9.2 million with 1 million records, far above 20 ms |
| Gateway `SCAN` | Allocation and collection had a quarter of the busy time. | No copy per name, and 16 MiB of garbage between collections (kept) | 1.7 us per name against 2.5 and 3.1, with 4 million names |

Side by side, timestamped writes through the gateway took 10 to 11% more CPU time than plain ones, and TLS 24 to 31%. In the
profile, SHA-256 and the decimal timestamp explain only 3%: 230 and 46 ns per write. I tried inline parsing and a prefetch of
the value to hash (`e485d19`). The gateway took 1,214 to 1,284 ns against 1,252 to 1,485 in five saturated runs, while the
unchanged nodes differed as much, so that was not kept.

### Results

`docs/performance.md` has the tables, measured at `3e5d12b`. The ratios now meet their targets, but mostly because Valkey's rate
at 20 ms was 146 on this host and 232 on the earlier one. The kept changes save only a few percent in those cases. The ratio of
the peaks went from 3.2 to 3.8.

An earlier attempt ran on a 2-core VM that lost 6% of its time to other tenants, and was stopped after its first table: Valkey
75 (0–92), batches 545 (389–842), asynchronous calls 592 (240–928), blocking calls 119 (18–133) and the gateway 0 (0–244).
