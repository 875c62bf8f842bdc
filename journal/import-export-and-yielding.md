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

The target is not met. The steady p99 alone varies fourfold, so these runs do not rank the designs. The reported delay
ignores reads, and stores with a mean below 3 ms, so the window can grow while fast clients are already slowed.
