# One machine on three hosts, and the fleet

These figures are from `7be27d5`. They show how much the results depend on the other tenants of a host.
[Performance](../docs/performance.md) explains the notation, and has the current figures.

## One machine

`quoreg bench acceptance` runs the [acceptance test](../docs/internals/acceptance.md): TLS, 8 gateways, 2 million records, 3,500
connections and 2 million operations per second. Each column is one run on another host. A cell gives the p99, then the
cores including the generator's, and the stolen cores in parentheses. No operation failed unless the cell says so.
"tmpfs" stands for `--data-dir /dev/shm --warmup 10s`, because growing files in fresh memory disturb the first seconds.

| 200 nodes | Quiet host | Busy host | Overloaded host |
|---|---|---|---|
| Steady, on the disk | 15 / 70, 21 (0) | 6% failed, 21 (3.3) | 15% failed, 19 (7.0) |
| 2 of 5 in every group paused | 30 / 38, 15 (0) | 4% failed (3.9) | 54% failed (14) |
| 2 of 5 killed | 32 / 66, 17 (0) | 3% failed (2.9) | 79% failed (18) |
| Steady, on tmpfs | 12 / 17, 19 (0) | 38 / 48, 22 (1.6) | 16% failed, 20 (6.6) |
| 2 of 5 paused | 82 / 142, 15 (0) | 31 / 47, 18 (1.3) | 11% failed (8.5) |
| The next 5 s | 154 / 168 | 240 / 245 | 21% failed |
| 2 of 5 killed | 26 / 48, 15 (0) | 72 / 112, 19 (1.3) | 14% failed (9.0) |
| The 5 s after their restart | 23 / 36 | 70 / 540 | 13% failed |
| `--rate 200000` | 12 / 26, 9.5 (0) | 14 / 48, 12 (1.7) | 41 / 75, 13 (4.8) |
| The same with `--data-dir /dev/shm` | 8.2 / 14, 8.4 (0) | 15 / 22, 12 (1.8) | 16 / 25, 13 (2.6) |
| `--clients 8`: Go clients, single Puts | 83 / 130, 19 (0) | 3% failed (0.4) | 9% failed (4.6) |
| The same on tmpfs | 16 / 30, 16 (0) | 26 / 34, 25 (0.2) | 2% failed (4.0) |

The disk limits writes: one commit per node and [flush cycle](../docs/internals/pacing.md#flushes) would be 40,000 syncs per second, so
each node commits in every third cycle. On one machine, 80 processes that exit or resume together also take the CPU from
the others. On the quiet host with tmpfs, nine of the ten seconds with two members killed had a p99 of at most 12 / 20,
and five of the ten with two members paused.

| Other runs, of 5 s per steady phase | Quiet host | Busy host | Overloaded host |
|---|---|---|---|
| `--nodes 20` | 5.8 / 15, 17 (0) | 17 / 31, 19 (3.0) | 15 / 27, 19 (2.2) |
| The same with 2 of 5 killed | 5.3 / 12, 14 (0) | 10 / 20, 18 (1.2) | 9 / 20, 17 (0.9) |
| `--nodes 20` on tmpfs | 4.8 / 8.1, 15 (0) | 11 / 15, 23 (0.5) | 30 / 36, 19 (6.7) |
| tmpfs and `--faults double --max-backlog 250ms`: millions per second at twice the load | 3.7 | 2.9 | 2.3 |
| The same with `halve`: with half of the cores | 2.0 | 1.6 | 1.6 |
| p99 in the second second after `halve` | 12 / 18 | 26 / 38 | 47 / 182 |
| `--records 200000 --rate 2000000 --duration 3s`: millions per second | 1.99 | 1.94 | 1.63, with failures |
| The same with `--server-binary` of 0.1.0, all with failures | 1.38 | 1.04 | 0.89 |
| The same with that of commit `9625af7`, the baseline, all with failures | 0.62 | 0.49 | 0.35 |
| `--no-tls --nodes 20 --clients 8 --mode batch --readers 128 --writers 64 --warmup 7s --rate 6e6` | 30 / 39, 15 (0.1) | 42 / 56, 20 (0.2) | 280 / 275, 18 (5.0) |
| The same with `--rate 1e7` | 220 / 128, 22 (0) | 670 / 910, 26 (0.3) | 18% failed (3.0) |

## Fleet

These are three runs of the [acceptance test on a fleet](../docs/internals/acceptance.md#on-a-fleet) with 200 nodes and 2 million
operations per second (`--gateways 10 --writers 2000 --warmup 5s --faults pause,kill,cut,disk,wipe,hot`). Each fault
lasts 10 s. The third run dropped 0.13% of its operations, and no other operation failed.

| Phase | p50, range of the runs | p99, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Steady | 11–14 / 26–32 | 29 / 50 | 32 / 55 | 80 / 71 |
| 2 of 5 paused | 21–46 / 50–70 | 62 / 99 | 210 / 158 | Dropped |
| The next 5 s | 19–24 / 35–42 | 52 / 64 | 112 / 82 | Dropped |
| 2 of 5 killed | 20–23 / 47–54 | 65 / 97 | 59 / 89 | Dropped |
| The 5 s after their restart | 20–24 / 38–40 | 132 / 122 | 91 / 112 | 255 / 84 |
| One zone cut off | 15–16 / 34–40 | 36 / 65 | 34 / 63 | 34 / 60 |
| Slow disks in one zone | 14–16 / 32–35 | 47 / 61 | 37 / 61 | 35 / 57 |
| One node wiped | 13–14 / 28–30 | 30 / 50 | 31 / 53 | 32 / 54 |
| One hot record | 12–14 / 26–31 | 30 / 50 | 32 / 53 | 30 / 48 |
| Stolen cores of 160 | | 6–12 | 8–13 | 9–15 |

With five members, an operation ignores the two slowest machines. With three it cannot, so on this network their failure
doubles the latency.
