# Import, export, and yielding to clients

## Import and export

`import` reported success after a partial copy if its source failed over, was a disconnected replica, or had uncovered
slots. A `SCAN` cursor is valid only on the process that issued it, so `import` now fails in those cases. `--verify`
compares both directions. That and `export` hold every name in memory.
`export --delete-missing` deletes only after a complete copy, so that an interrupted rollback removes nothing.

At first the docs only warned of a flush, eviction and a replica's lag. Now `import` fails:

| Case | Evidence | Rejected |
|---|---|---|
| `FLUSHDB`, `FLUSHALL`, `SWAPDB` | Their call counts in `INFO all`, before each page is stored. Falling totals reveal `CONFIG RESETSTAT`. | One check at the end: values of a swapped database would be stored, and a second import keeps them. `DBSIZE`: live writers change it. |
| Eviction | `evicted_keys`, unless the policy evicts only keys that are skipped anyway | Failing at any eviction: a server with expiring sessions could never be imported. |
| A lagging replica | Its offset must reach the one that its primary has at the start. | `master_last_io_seconds_ago`: it measures silence, not lag. Refusing replicas: 0.2.0 accepts them. |
| A slot that moves away and back | The masters' configuration epochs | |

A server that hides these fields, and a file that is cut at a line end, remain undetected.

## Yielding

A restore of 2 million records should keep clients' p99 within 1.5 times its steady value. Moves pause by the store delay
that nodes report, but that delay included the stores of the restore itself. They now have `FlagBulk`, which nodes commit at
a lower priority and do not measure, with no change of the protocol. The loader reads the delay after each batch, pauses as
a move does, and halves its window. Without a delay, the window grows by 64 records up to 4,096.

Single runs of `BenchmarkRestore` on a busy machine with 32 cores; p99 in ms, before and during the restore:

| Design | Records | Seconds | Get | Put |
|---|---|---|---|---|
| 4 batches of 4,096, without yielding | 2,000,000 | 3.6 | 7.0, 12.3 | 12.7, 27.0 |
| Adaptive window (chosen; 4.4 s when idle) | 2,000,000 | 6.1 | 3.3, 8.6 | 6.0, 17.6 |
| One batch of 128 | 100,000 | 2.5 | 8.9, 61.4 | 9.9, 63.9 |
| One batch of 256, then 4 ms | 100,000 | 3.3 | 15.4, 76.3 | 6.4, 58.8 |
| One batch of 512 | 300,000 | 3.2 | 4.2, 7.4 | 6.4, 11.1 |
| One batch of 1,024, then 10 ms | 200,000 | 3.5 | 12.8, 8.4 | 26.9, 11.0 |

That did not meet the target. The steady p99 alone varies fourfold, so these runs do not rank the designs. The reported delay
ignores reads, and stores with a mean below 3 ms, so the window can grow while fast clients are already slowed.

## Small steps beside clients

On an otherwise idle AMD EPYC virtual machine with 32 cores, the steady p99 is stable: 2.6 to 3.2 ms for Get, and 3.7 to 4.8 ms for
Put. One run per row, with 2 million records and one change each; p99 in ms during the restore:

| Change | Seconds | Get | Put |
|---|---|---|---|
| None | 3.3 | 7.5 | 10.7 |
| The callers record no history, and rarely collect garbage. All later rows include this. | 3.5 | 5.4 | 8.3 |
| Nodes have at least 4 processors. | 3.3 | 4.6 | 7.8 |
| `GOGC=1000` | 3.1 | 5.2 | 8.6 |
| Data on tmpfs | 4.2 | 7.0 | 11.7 |
| One batch of 512 in flight, without reading the delay | 9.1 | 2.9 | 4.6 |
| The same with 256 | 13.4 | 3.1 | 5.3 |

A part of the delay thus came from the benchmark itself. The remainder is neither the disk, the collector nor the growth of the
index, which small steps cause too. It is the queue of up to 16,384 records in front of a client's request.

Small steps at all times would make a restore into an idle cluster three times as slow. The loader therefore pauses for 10 ms
twice a second, and compares the query counters in the status of one group. That also sees readers, and works with 0.2.0 nodes.
If they changed, it keeps one batch in flight for the next 30 s, with a limit per group:

| Limit | Seconds | Get | Put |
|---|---|---|---|
| 64 KiB | 13.5 | 3.3 | 5.7 |
| 96 KiB | 11.2, 9.9 | 3.5, 3.2 | 5.4, 5.8 |
| 128 KiB (chosen, as a margin for slower processors) | 9.6, 9.8 | 3.4, 3.4 | 5.4, 5.5 |
| 192 KiB | 7.8 | 3.3 | 5.1 |

```sh
go test ./test/admin -run '^$' -bench 'Restore$' -benchtime 1x -record-count 2000000
```

Three alternating runs, both without the history; p99 during the restore over that before it:

| Version | Get | Put | Seconds with clients | Seconds when idle |
|---|---|---|---|---|
| e106a10 | 2.04, 2.01, 2.11 | 1.95, 2.42, 1.93 | 3.1 to 3.5 | 3.2 to 3.3 |
| d93e98e | 1.24, 1.09, 1.25 | 1.16, 1.13, 1.29 | 8.7 to 9.9 | 3.4 to 3.5 |

Only one group was measured. Clients that send a group fewer than about 100 frames per second can go unnoticed for some seconds.
