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
- **Single names were the worst gap.** 25,000 events per second cost the nodes 2.1 cores and the gateways 1.5, more than 500,000 to
  one watcher. Eight gateways have 1,600 streams with 80 hints per second each, so nearly every hint is a frame of its own. The next section reduces that.

## Fewer frames and shorter collections

Profiles of 3 s at full size showed:

- **Single names.** Sending frames was 31% of the samples of five nodes, and matching 8%. Receiving on all connections to the cluster was 17% of a gateway.
  The nodes had 81,000 wakeups per second with and without watchers, so flushing within the node's step would save none, and was not built.
- **All names.** The engine's task was 78% busy, a third of that in prefetches. The gateway allocates its 800 MB of garbage in about 7 s, which is also the
  distance between the seconds with a lag of 100 ms. So a garbage collection is their probable cause; no trace of a full-size run confirms it.
- **Regions.** Matching the pattern's literal prefix again was 6% of a gateway.

| Change | Own effect |
|---|---|
| 1. A busy stream waits 4 ms per frame of its node's last flush of busy streams, at most 25 ms, and then for the next flush. | In the simulator, the frames of eight busy streams are 25 to 40 ms apart instead of 10. A quiet stream leaves with the next flush, as before. |
| 2. A delivery skips the literal prefix, and its worker yields every 250 us instead of after each delivery. | Not measured alone. |
| 3. A short name shares the allocation of its entry. | Not measured alone. With 1 and 2, the lag of all names did not improve. |
| 4. Every name follows its entry, which then has no pointer. | A collection of two million entries in random order takes 84 ms on two cores, against 109 with 3. In a gateway on ten cores, marking took 120 to 150 ms of CPU time, against about 200 before 3. |

Each row is one run, as above. The rows without changes had a CPU profile during their steady phase. The runs did not alternate, and those with changes
also have newer code for starting nodes. No run had a wrong answer or a failed operation.

| Watchers | Changes | Lag p99, ms | Write p99, ms | Steady cores: nodes, relays, gateways, generator |
|---|---|---|---|---|
| 100,000 names | None | 25 / 18 / 23 | 28 / 22 / 31 | 5.8, 4.6, 7.5, 3.8 |
| | 1 to 3 | 34 / 39 / 34 | 15 / 16 / 19 | 4.7, 4.8, 6.6, 3.2 |
| | All | 35 / 39 / 35 | 16 / 16 / 17 | 4.6, 4.6, 6.5, 3.1 |
| All names | None | 89 / 136 / 23 | 16 / 24 / 20 | 4.4, 5.1, 7.4, 3.2 |
| | 1 to 3 | 95 / 28 / 83 | 17 / 20 / 24 | 4.1, 5.0, 7.1, 3.0 |
| | All | 23 / 20 / 82 | 16 / 20 / 22 | 4.2, 5.1, 7.4, 3.1 |
| 3,000 of regions | None | 74 / 36 / 102 | 116 / 81 / 142 | 4.6, 3.4, 10, 6.3 |
| | 1 to 3 | 47 / 39 / 56 | 52 / 38 / 91 | 4.3, 3.8, 9.1, 6.4 |
| The same at half the load | All | 26 / 30 / 31 | 13 / 15 / 31 | 3.9, 5.2, 7.8, 4.4 |

Single names now meet both goals, for 10 ms more lag at the median and 16 with two members paused. The other two do not:

- One watcher of all names met the lag only in run A. In the last run, one second had a p99 of 102 ms, when the paused members resumed; the others
  stayed under 27 ms. Whether a collection coincided is unknown. The table's slots still hold two million pointers. Removing them needs entries in slabs,
  whose reuse conflicts with the references from queues and events.
- Regions still run out of cores, of which the generator takes 6.4.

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
