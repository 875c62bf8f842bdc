# The host log under a real power loss

## Question for six machines

Written before the run. Killing processes keeps the page cache, and the simulator's disk is our own model. Does every acknowledged
write survive when the machines of two zones, and then of all five, lose their unsynced data while their nodes are attached to host logs?
Does every disk stay trusted (R18)? Five hosts with eight nodes each are the fewest that use relays with some margin, and a sixth machine keeps the record.

## Result

One run of f54c8ca: five machines with two cores and ext4, one gateway, and `quoreg bench --records 100000 --mode groups --duration 110s` at 100,000
operations per second. The relays' metrics showed all 40 nodes attached before the first cut and before the third.

| Cut | Throughput |
|---|---|
| Two zones, for 4 s | Unchanged in every second |
| All five, for 2 s | None for 4 s |
| All five, and again within a second of their start | None for 8 s, of which they were down for 5 |
| All five, within 2 s of a kill of all relays | None for 2 s |

No answer was wrong, all 100,000 records were read back with an acknowledged or later version, and no node reported an untrusted disk or any other warning
about storage. A million operations failed; the run does not list them by second, but the three outages cover that many.

These machines keep a direct write that has not been synced, and tear no block. The test therefore covers the manifests, the creation and reuse of
files and the order of the steps, and not a torn entry or marker, which only the simulator's disk produces.

## The same question after changes to replay

Written before the second run. Since the first, a start replays from the page cache, the peers' progress is in the log, a clean stop keeps the log's
files, and records can have deadlines. Do acknowledged writes with a TTL survive the same cuts, and does every disk stay trusted?

One run on the same machines, with `--ttl 10m --watch-names 2000 --duration 100s`, of 2695d24. All 40 nodes were attached before each of the first three cuts.

| Cut | Throughput |
|---|---|
| Two zones, for 5 s | 90 to 115% of the load in every second |
| All five, for 2 s | None for 3 s |
| All five, and again 2 s after their start | None for twice 3 s |

No answer or event was wrong, all 100,000 records were read back, and no node logged a warning. No watch ended. The 502,000 operations that failed are fewer than the
outages cover.

## The same question for release 0.5.0

Written before the third run. Compaction now takes segments out of order and lists the gaps in the manifest, and a restarted member compares only recently changed records.
Do acknowledged writes survive repeated cuts while segments are being compacted, and does every disk stay trusted?

Two runs on such machines, of 9e6496f9 and of the release's code, 6db7ce68. They first stored 400,000 values of 1,000 bytes that were never rewritten, and then ran the load above with `--value-size 1000`. Each node's segments had
gaps afterward.

| Run | Cuts of two zones, and of all five | Throughput during the first | Longest time without any |
|---|---|---|---|
| 140 s | 1, 6 | 92 to 112% | 3 s |
| 110 s | 1, 4 | 94 to 105% | 5 s, for two cuts in a row |

No answer or event was wrong, all 100,000 records were read back, a scan of the 400,000 had the same checksum before and after, and no node logged a warning. 2.0 and 0.9 million operations failed. The first
run also had 20 s at 45 to 85% of the load after a cut, which the second did not repeat and I did not examine.
