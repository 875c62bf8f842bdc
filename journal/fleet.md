# 200 nodes on separate machines

## Questions that one machine cannot answer

Written before the runs. On one 32-core machine the full load runs from start to finish, but takes 22 to 25 cores, and
200 nodes share one disk that is saturated at 12,000 to 17,000 syncs per second (`data-path.md`). Run queues and that disk
decide the latency there, so it cannot say:

1. Is p99 under 20 ms when each 20 nodes have their own cores and disk, and does a fault then stay within 1.25 times the
   steady p99?
2. Does real power loss lose an acknowledged write with three-member stores and the new commit path?
3. Do 1,000 processes carry the same load? They need about five times the fixed CPU time of 200.

The smallest cluster for the first two has five zones of two 8-core machines for nodes, since 20 nodes and their relay
need about 2 cores in bursts, and eight machines with one gateway and one generator each.
