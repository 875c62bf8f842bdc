# The interfaces of expiry

The protocol gives a version a deadline (R33). This entry is about how the gateway, the Go client and the bulk commands expose
it, and the timestamp of a read. All figures are from one group of five nodes that shared 3 cores with its gateway and its
client, on a machine with other load, so only large differences count.

## The Go client

| Option | Result |
|---|---|
| Variadic options, `Put(ctx, name, value, WithTTL(d))` | Rejected. It changes the method's type, and so breaks every interface that a user has declared over `Client`. |
| A method per combination | Rejected. TTL or deadline, with or without a timestamp, blocking or not, are eight methods. |
| `PutEntry`, `PutEntryAsync`, `GetEntry` and `GetEntryAsync` over the existing `Entry` | Chosen. `PutMany` and `Scan` need nothing new. |

Reads set `Deadline`, which writes obey, so an existing copy program keeps expiries. They set the new `Version` and never `Timestamp`,
which would turn that program's Puts into PutAts. `TTL` replaces `Deadline`, so that refreshing an entry that was read is one assignment.

## Pipelines

One operation answers a run of commands on one name (R7). Ending the run at every expiring `SET` would be simplest, and would
give a pipeline on a hot name one synced write per command. A run continues instead, with these exceptions:

- A read that arrives after an absolute deadline gets its own query. Valkey answers `SET k v PXAT 1`, `GET k` with nil, but the
  gateway's clock must not declare a value expired. A TTL starts no earlier than the query of the run, so it never needs this.
- No write follows a `QUOREG.GETAT` in a run. Only the stored version has a timestamp. Reporting that one for the replaced values
  would be as fast as the first row below, but one timestamp would then stand for several values, and callers compare them.

| Pipeline of 500 repetitions on one name, from redis-py | Time |
|---|---|
| `SET EX`, `TTL`, `GET` | 0.018 s |
| `QUOREG.SETAT PX`, `QUOREG.GETAT`, `TTL` | 0.020 s |
| `GET`, `TTL`, with one operation each | 0.089 s |
| The same, once the `TTL` shares the `GET` | 0.005 s |
| `SET`, `QUOREG.GETAT`, with one operation each | 1.17 s |
| The same, once the read shares the write before it | 0.50 s |
| `SET PXAT 1`, `GET` | 1.89 s |

The first version passed value, timestamp and expiry in structs of five words. Go keeps those in memory, and
`BenchmarkRequest/Pipeline512`, which has no TTL, took 8% more CPU time (154 to 166 µs). With a pointer to the access in their place,
five alternating runs on one core gave 145 to 155 µs before the feature, and 148 to 156 µs with it.

`valkey-benchmark -P 100 -c 20` gave 277,000 and 283,000 plain `SET`s per second, and 246,000 and 318,000 with `EX`. `GET` gave 1.1 to 1.25 million
with or without a deadline, and `TTL` and `QUOREG.GETAT` 1.0 to 1.15 million. 50 values of 1 MiB took 1.0 s either way.

## Imports and backups

`PTTL` plus the importer's clock gives another deadline in each run, so the import asks `PEXPIRETIME` for the keys that have an expiry. That
is one more round trip per page. `--verify` allows 2 s, because two systems that receive the same `SET EX` compute different deadlines.

| 500,000 records of 100 bytes | Import | Verify | Backup | Export | Restore |
|---|---|---|---|---|---|
| Without expiries | 3.4 s | 2.9 s | 0.47 s | 2.5 s | 1.6 s |
| All with one | 3.8 s | 2.6 s | 0.46 s | 2.5 s | 1.4 s |

A restore stores a value whose deadline has passed, and leaves its expiry to the members. Omitting it would trust the command's clock, and
would lose the tombstone that keeps older timestamped writes superseded.

`export --delete-missing` still keeps expiring keys by default. An import of 0.4.0 may have skipped them, and the target then has their only copy.

## The load generator

With `--ttl`, an absence is right only once a version that the read may have found is as old as the TTL. That needs the start time of
the lowest readable version from before the read. A second array would add a cache miss to each read, and so distort the comparison
of CPU time with and without a TTL. The time therefore takes 30 spare bits of the word that holds that version.
