# Full groups, usage and quotas

## The problem

On one group with `--max-memory-bytes=16MiB`, 5,000 drivers had values of 100 to 107 bytes. A second user wrote values of 1 kB, and filled
the group in 0.15 s. In the next 2 s, 87% of the drivers' updates were refused. Any longer value counted as growth, so each value could only
fall to its smallest size. The error named no cause, and no command could find or remove the names.

## Overwrites in a full group

A rule that sees only the old and the new size cannot work: if it allows one more byte at every size, it allows any growth.

| Option | Result |
|---|---|
| Fixed size classes | Not built. Values that vary across the boundary of a class are refused as before. |
| Small growth may use the space from 90% to 100% of the limit | Not built. A user who grows by small steps takes that space, and a burst often has already. |
| The table's cell as the ceiling | Not built. It has the boundaries of the classes, and is lost at a restart. |
| A reference size in the record or the tag | Not built. It changes the storage format, and the tag of a PutAt has no free bits. |
| A ceiling per name at each member, fixed at its first write of the shortage (kept) | 0 of 350,000 updates refused under the memory limit, and 0 of 145,000 under the disk limit |

The ceilings are in a map that exists only during a shortage, and travel behind the answers of a query, so no other reply changes.
With 7,500 values of 1 kB growing by one byte at a time, the growth ended at about 1/8. The drivers then had 0 refusals in 300,000 updates. The
same held with five nodes on one volume of 150 MiB, also while the other user kept sending new names. Ceilings ignore the reservations, because
in a full group those are mostly of refused writes.

The first test expected exactly one allowance, and found 150 bytes where it allowed 126. Members that are first asked later fix a higher ceiling, and two
objections cannot refuse a write while a third member is late. Refusing then would stop drivers whenever two members are down and one is stale, so
the bound is three allowances.

## Quotas

| Who knows the total | Result |
|---|---|
| Nobody: each group gets its share by shards | Not built. A prefix with one hash tag would stop at 1/40 of its quota in 40 groups. |
| Gossip between groups | Not built. It needs several rounds, and the second user above wrote 80 MB/s. |
| A directory register that says "reached" | Not built. Coordinators learn of a register only from a changed placement. |
| One node sums reports that changes trigger (kept) | See below. With only periodic reports, the simulator's writer passes the margin. |

Ten groups behind relays on four cores, with four writers of 100 values of 1 kB each:

| Prefix | Quota | Excess |
|---|---|---|
| Spread | 10 MiB, 100 MiB | 2.3%, 1.4% |
| One hash tag | 10 MiB, 100 MiB | 2.4%, 0.15% |
| Spread, with the host of the first aggregator paused 3 s before | 10 MiB | 3.9% |
| Spread, values of 10 bytes from one writer | 1 MiB | 1.2% |

Two first versions were wrong. Counting only names and values, 10 million values of 8 bytes were 233 MiB, a quarter of their memory, so a group could fill
before a sensible quota. Each name now counts 64 bytes more. Nodes also retried a failed aggregator with their only report in flight, which would have left the total
unknown for 300 ms every 5 s. They now retry in the background.

Release 0.4.0 rejects a directory with an unknown kind of register, so a quota has the key of a member of a group that does not exist.

### Independent test

A model that had not written the code tested quotas on real processes, and found two gaps.

The aggregator kept only the latest report of each group. A member that had been paused during the writes then lowered its group's sum, and the other groups
accepted writes until its repair had ended. The aggregator now takes the median of a group's members. The highest report would let a member that has missed deletions stop the prefix
everywhere. With three groups, a quota of 40 MB, and one writer that continues for 8 s after the hosts resume:

| Paused hosts | Excess with the latest report | With the median |
|---|---|---|
| One, three runs | 13%, 34%, 1.3% | 1.2 to 1.4% |
| Two, one run | 14% | 1.3% |

Tombstones count toward no quota. A prefix at 0% of its quota wrote and deleted distinct names of 200 bytes, filled a group of 16 MiB in about 3 s, and new names of another
prefix were refused. Deletes of absent names did the same under a quota of 0. This is documented and not changed: counting tombstones would keep a prefix at its quota for up to
10 minutes after `delete --prefix`, and bounding them would mean refusing deletes.

## Cost

Without a quota, a store tests the length of one slice, and a commit takes two uncontended mutexes. Three alternating runs of the benchmarks of
rounds, merges and mirror answers, before and after, differ by less than their noise of about 30% on a shared machine.

A store that changes a size under a quota costs more (`BenchmarkMergeWithQuotas`): 94 to 101 ns without quotas, 150 to 159 ns with 10, and 151 to 174 ns with 256.

The main job, on 200 nodes for 6 s, in the order of the runs. One of the ten quotas covers its names, and another has been reached. Its values have one size.

| Quotas | Reads p50/p99 ms | Writes p50/p99 ms | Cores of nodes, relays, gateways | Most sockets of a node |
|---|---|---|---|---|
| 10 | 2.5/22 | 11/300 | 3.6, 5.1, 5.7 | 217 |
| 0 | 2.2/4.2 | 9.8/14 | 3.4, 4.9, 5.5 | 24 |
| 10 | 2.1/4.0 | 9.6/13 | 3.6, 4.9, 5.5 | 217 |
| 0 | 2.0/3.8 | 9.4/13 | 3.3, 4.7, 5.4 | 22 |

The first run missed the latency target by one stall of 0.3 s. Its commits took 134 ms at p99, and the shared disk wrote 520 MB/s instead of 401, which suggests another
program's writes but does not prove it. Ten quotas cost about 0.25 cores of 14. The aggregator has a connection from every node; quotas have not run on more than 200.

## Commands

One group, with five nodes and the command on four cores, and tmpfs:

| Command | 55,000 names | 10 million names | p99 of another client's Puts (1.4 ms alone) |
|---|---|---|---|
| `usage` | 29 ms | 0.57 s | 7.9 ms |
| `usage` of a prefix with millions of longer ones | 58 ms | 1.9 s | |
| `quota list` | 19 ms | 0.40 s | |
| `quota set` | 39 ms | 0.78 s | |
| `delete --prefix --dry-run` | 58 ms | 2.9 s for 9 million | |
| `delete --prefix` | 0.34 s | 10 s for 7 million, and 400,000 per second beside a client | 2.9 to 4.0 ms |

Without a pause between its requests, `usage` took 0.33 s, and that p99 was 10.8 ms. Five members measure at once, which is more than the cores.

With too many prefixes, the first version printed lower bounds: 4,513 for a prefix with 11,111 names. A second pass now counts the printed rows. The choice of
rows stayed arbitrary for final IDs, so those are grouped by their first digit.

Deleting 704,000 values of one byte freed nothing until the automatic reclamation, and new names were accepted 14 s later.
