# The speed of watches

## Problem

Watches have three targets beside the main job, each a lag under 50 ms at p99 while the job's p99 stays under 20 ms: one watcher of all
writes, 3,000 watchers of 400 regions, and 100,000 single names. Nothing measured them, or checked their promises on real processes.

## What the lag is

The generator keeps the times of each record's last four acknowledgements. A lag begins at the first acknowledged write that the watcher
lacks, so a skipped version cannot hide a delay. Counting from the start of the write would add its 10 ms, which the job already reports.
The price is that an event which precedes its acknowledgement counts as 0, as most of etcd's and Valkey's do.

## Full size

Each row is one run of `bench acceptance --writers 2000 --faults pause --duration 4s --fault-duration 4s --warmup 2s`, on 32 virtual cores.
Cells are steady / paused / the next 5 s. Rows with the same letter ran back to back. A had the first version of the listings, and a CPU profile
during its steady phase. No run had a wrong answer or a failed operation.

| | Watchers | Events/s | Lag p99, ms | Write p99, ms | Steady cores: nodes, relays, gateways, generator |
|---|---|---|---|---|---|
| C | None | | | 14 / 14 / 15 | 3.5, 5.6, 5.5, 3.0 |
| A | All names | 500,000 | 34 / 44 / 28 | 17 / 21 / 19 | 4.1, 5.2, 7.4, 3.2 |
| B | 100,000 names | 25,000 | 22 / 17 / 22 | 27 / 28 / 30 | 5.4, 4.4, 7.2, 4.7 |
| C | The same, read in event loops | 25,000 | 21 / 16 / 22 | 21 / 19 / 30 | 5.6, 4.6, 7.0, 3.5 |
| A | 3,000 of regions | 3,790,000 | 51 / 26 / 54 | 104 / 51 / 108 | 4.7, 3.2, 10, 7.3 |
| C | The same, with event loops and releases up to 25 ms apart | 3,760,000 | 63 / 53 / 86 | 102 / 77 / 124 | 4.7, 3.3, 10, 6.6 |
| B | 3,000 of regions, half the drivers and rate | 1,880,000 | 19 / 18 / 19 | 18 / 19 / 28 | 4.0, 4.4, 8.7, 6.5 |
| B | 800 of regions | 1,000,000 | 29 / 22 / 45 | 45 / 26 / 96 | 5.1, 4.2, 8.7, 5.4 |

No run had regions without watchers, so the last four rows include the cost of regions themselves.

- **Regions run out of cores.** At 25 busy cores, 45 threads waited for one. In a gateway's profile, deliveries took 19% and the engine 13%. The
  generator spent over half of its time on the events, about 1 us each.
- **Longer intervals between deliveries failed.** 60 us per subscriber and at most 25 ms, instead of 20 us and 15 ms, saved no core and added
  8 ms to the median lag. The saturated workers probably batch by being late already.
- **Event loops in the generator** saved 1.2 cores for single names, and 0.7 for regions together with a faster parser. They add up to 1 ms of lag.
- **Single names are the worst gap, and it remains.** 25,000 events per second cost the nodes 2.1 cores and the gateways 1.5, more than 500,000 to
  one watcher. Eight gateways have 1,600 streams with 80 hints per second each, so nearly every hint is a frame of its own. That cause is counted, not
  profiled. A flush interval that grows with the number of streams, or streams through the relays, were not tried.

## etcd and Valkey

[Performance](../docs/performance.md#watches) has the medians. Other programs saturated the disk during some runs, with write p99 up to 570 ms, so the
CPU time of one watcher is within the noise. In the first and quietest round, an event for eight watchers cost 2.7 us with the Go client, 3.0 through
a gateway, 2.8 in etcd and 2.7 in Valkey. quoreg's median lag is 9 ms higher: it reads after the third member's hint, and nodes send hints every 10 ms.

## Checking the promises

The history checker turns each event into a Get that ends with its delivery. Its start is unknown, and is bounded by the start of the write of its value.

The first version added every such Get. With eight watchers and 830,000 operations, porcupine had used 49 GB after two minutes, because it tries every
subset of concurrent Gets with one result. A Get whose interval contains that of another with the same result can take effect next to it, and is now left out.
That kept 192,000 of 969,000, and the slowest name took 0.16 s.

Completeness has no barrier across names, and a limit on the lag would fail on a busy machine. After each phase, `TestPromises` therefore reads the names, waits until
each watcher has those results, and records its state as a Get that began before that read.
