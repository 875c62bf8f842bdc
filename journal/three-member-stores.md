# Storing at three members or five

A write needs three acknowledgements. If all coordinators prefer the same three members, the other two can get their stores
in bulk, which should save 40% of the frames, wakeups and syncs. That design is in 0716ff6, and 8d02660 removed it. The
other two members got one frame per 50 ms, at wall-clock instants that coordinators shared. A later addition paused small
commits for 3.5 ms and let acknowledgements wait for the next reply.

Each cell is one run of `quoreg bench acceptance --faults none`: p99 for reads / writes in ms, and the cores of nodes and
relays.

| Deployment | Three | Three, without the longer pause | Five |
|---|---|---|---|
| 200 nodes on ten machines, first set | 43 / 870, 17.5 | | 32 / 50, 20.3 |
| The same, second set | | 41 / 380, 16.7 | 30 / 46, 19.2 |
| 200 nodes on one machine | 53 / 355, 11.4 | 51 / 275, 11.7 | 64 / 600, 12.1 |
| The same at a tenth of the load | 19 / 40, 9.1 | 24 / 64, 12.6 (2.1 stolen) | 20 / 46, 11.0 |
| 20 nodes on one machine | 16 / 31, 7.4 (2.2 stolen) | 8.5 / 18, 6.1 | 11 / 19, 7.2 |

Three members save 1 to 3 cores. But a pipeline of 50 writes reaches about 30 groups, and then waits for the slowest of 90
syncs, with no spare. On the fleet its store phase took 22 to 27 ms, against 12.5 to 14 with five. Above 50 ms per pipeline
the ingest connections fall behind, which gives the large figures.

I chose five, because separate machines are the real deployment, and because it needs no backlog, no hedge for a store and
no stale spare at the start of a fault. The price is on one saturated machine: three members carried the full load without
errors in three of six runs on a disk, and five did so in one of five.

My wrong guess was that the number of syncs mattered most. On one disk, the commit rule gave 11,000 to 20,000 syncs per
second with either design.

Sending queries to four or five members shortened the mean query phase on the fleet from 10.9 to 9.7 and 7.6 ms, for one
more core. Read p99 stayed at 30 ms, so queries still go to three.
