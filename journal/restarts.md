# Stalls after a resume or a restart

All runs used TLS, on a virtual machine with 32 AMD EPYC cores. "Before" is `180b292`. Latencies are in ms. CPU time was
divided by `perf record -g` over all processes, by phase and by stack.

## A resume, and a restart of two zones

```sh
quoreg bench acceptance --nodes 100 --records 500000 --writers 2000 --duration 4s \
  --faults pause,kill --fault-duration 4s
```

| Phase | Read p99, three runs | Write p99 |
|---|---|---|
| Steady | 13, 7.9, 7.2 | 24, 20, 24 |
| After the pause | 12, 12, 6.4 | 26, 25, 19 |
| After the restart | 14, 13, 12 | 27, 22, 26 |

I expected a backlog of requests after the pause. There was none to drop: in its first 300 ms, all processes together
used 22 to 23 cores, as they did when steady. Coordinators send a silent member only probes. The first second has a read
p99 of 18 to 22, about that of a write. Nothing was changed for the pause.

## A rolling restart

After `roll`, the median read stayed at 5.3 to 6.3 against 2.4 to 2.9. Replay, recovery and repair had ended by then.
The nodes' queries took 0.7 cores instead of 0.1: their mirrors were incomplete. A relay answers a request only if the
mirror has *all* of its names, and a name entered the mirror only when it was requested. With a skewed load, almost
every request has a rare name.

A node now copies its table into its mirror, once the relay has forwarded one query per 64 records. Two clusters ran at
once, on 16 cores each:

```sh
taskset -c 0-15 quoreg bench acceptance --nodes 100 --gateways 4 --records 500000 --rate 250000 --writers 1000 \
  --readers 1500 --duration 3s --faults roll --fault-duration 3s --data-dir /dev/shm
```

| Variant, median of three runs | Steady read p50/p99 | During `roll` | Its worst p99 | After it | Writes after it |
|---|---|---|---|---|---|
| Before | 3.0/9.2 | 10/58 | 215 | 7.5/14 | 14/20 |
| The mirror is filled (kept) | 3.1/8.7 | 5.8/26 | 27 | 3.5/8.7 | 9.1/14 |
| Also S (see below), and relay routes outlive a restart | 3.0/8.3 | 5.6/34 | 83 | 3.8/8.8 | 9.2/14 |
| Also probes, and retries for 1 s, stay on a live relay | 2.9/7.5 | 4.7/28 | 60 | 3.1/7.9 | 8.8/14 |

The changes to the coordinator gained no more than the noise, and were not kept. During `roll`, on 32 cores, handshakes
of nodes and of `check-stop` took up to 1 core, transfers 0.7, garbage collection 0.4, replay 0.4 and process
initialization 0.2. Single seconds with a read p99 of 100 to 400 occurred in later runs of the kept code too, and are
not explained.

A change of placements empties the mirror too. It is not filled again then, because a rebalance would repeat that for
each move.

## 60 of 150 nodes restart on one core

```sh
taskset -c 0 quoreg bench acceptance --nodes 150 --gateways 2 --records 4000 --rate 20000 --readers 200 --writers 32 \
  --faults kill --duration 3s --fault-duration 3s --fault-gap 21s --data-dir /dev/shm
```

The core is saturated before the fault, with a median read of about 200. With the default of eight gateways, most
operations fail in the steady phase, with `25c1f7f` too.

I expected handshakes to be the cause. But without TLS, 25,000 to 43,000 operations still failed in the 5 s after the
restart, and the nodes needed 5.6 to 7.2 s instead of 7.2 to 8.7. In a profile of 40 nodes, handshakes had a tenth of
the core. Sixty starting processes each get as much of the core as a gateway does, so the gateways starve until all have
finished. The supervisor spaced the starts by at most 100 ms, which assumes two spare cores, and counted cores outside
its affinity mask as idle.

- S: a recovery calls the seeds only if an address may have changed.
- P: starts are 800 ms apart on one busy core.
- H: a peer that has refused connections for 1 s is dialed once per second.

Eight clusters ran at once, on a core each. The load ends 26 s after the restart begins.

| Variant | Failed operations in six runs | Seconds until all serve |
|---|---|---|
| Before | 197,506; 114,309; 97,056; 93,793; 123,079; 100,323 | 7.4 to 14 |
| S | 159,930; 80,320; 61,235; 76,029; 69,074; 69,977 | 5.4 to 6.9 |
| P | 216,553; 49,780; 492; 312; 11,106; 800 | 26 to 28 |
| P and S | 150,430; 57,974; 0; 0; 325; 0 | 26 to 28 |
| P and H | 90,604; 27,490; 0; 0; 1,291; 715 | 26 to 28 |
| P, S and H (kept) | 102,680; 37,594; 0; 85; 50; 82 | 26 to 28 |
| The same with 400 ms | 103,969; 6,021; 0; 0; 58,559; 239 | 15 to 19 |
| P, S and H, and retries stay on the relay for 1 s | 81,996; 2,008; 0; 650; 1,800; 500 | 26 to 27 |

The experiment's S omitted the calls of seeds unconditionally. In the first two runs the machine was slower, and several
clusters failed operations before the fault. H lowered the median read after the restart from about 190 to 110. Its
price is that an empty node waits for up to 1 s for its invitation after a longer outage, instead of up to 0.3 s. The
price of P is in the last column.

These did not help by themselves, in two or three runs with `--fault-gap 9s`, where 102,000 to 113,000 operations failed
before:

| Variant | Failed operations |
|---|---|
| The idle time covers only the allowed cores, at 100 ms (kept, because P needs it) | 77,000 to 94,000 |
| Retries stay on the relay for 1 s | 88,000 to 140,000 |
| The hedge delay follows round trips above 100 ms | 106,000 to 110,000 |
| Both, with probes through the relay and kept relay routes | 95,000 to 108,000 |

Session resumption was not built. A restarted process has neither tickets nor the keys of those that it issued, so both
would have to be stored or derived. Resumption also keeps the key exchange, which was over a quarter of a handshake in
the profile.

## The kept code, and a lower priority for nodes

The commands are those above. The runs of `roll` had 1 to 3 stolen cores, against at most 0.4 in the first table of
`roll`.

| Niceness of nodes | Failed operations on one core | Read p99 during `roll` | After it, relative to steady |
|---|---|---|---|
| 0 (kept) | 10,004; 7,509; 345; 1,050; 634; 0 | 59, 59, 178, 205, 53, 158 | 0.7 to 1.4 |
| 5 | 5,149; 3,043; 2,125; 845; 5,694; 0 | 65, 40, 24 | 0.9 to 1.5 |
| 12 | 2,880; 24,777; 16,106; 25,692; 13,290; 25,497 | 45, 78, 23 | 0.9 to 1.3 |

**The target of no errors on one core is missed.** Some of the remaining errors precede the restart. The first one of a
run was a write that the gateway did not send, because its deadline had passed or its caller may have given up, or
because the gateway had not run for 200 ms.

A lower priority does not help on one core. It may shorten the stalls during `roll`, but the ranges overlap, so it was
not kept.
