# Import, restore, scan and backup

## Problem

A team on Redis had no way to bring its data in. `restore` kept one batch in flight, and `scan` and `backup` one page, so
the command and the nodes took turns. `quoreg scan` had been measured at 9 s per million names.

## Design

Every input is one `bulk.Source` that can be read repeatedly: a backup, JSON lines, Redis or a cluster. One loader writes
any of them with four batches in flight. A scan reads four hash ranges at once.

Seconds for 2 million records with random values of 100 bytes. Five nodes and the command shared two pinned cores of an
idle AMD EPYC. The versions ran alternately, three times each; the table has the median and the range.

| Command | 0.1.0 | 93873d0 |
|---|---|---|
| `scan` | 6.6 (6.0 to 7.7) | 4.3 (3.3 to 5.6) |
| `scan --json` | 6.2 (5.3 to 7.1) | 2.3 (2.3 to 2.9) |
| `backup` | 5.4 (4.9 to 6.8) | 2.5 (2.3 to 3.0) |
| `restore` | 4.7 (4.7 to 5.8) | 5.0 (4.7 to 5.4) |

- The 9 s per million did not reproduce: 0.1.0 took 3.3 s.
- The gains include a cheaper merge of the replies in package `transfer`, and were not measured apart from it. That merge
  is still about a third of the command's CPU time. The text form of `scan` also pays for quoting binary values.
- `restore` is no faster. R5 now needs a query before each store, and the command's CPU time rose from 2.1 to 3.3 s.
- `scripts/time-bulk-commands`, with Valkey on the same two cores, imported 2 million keys in 9.1 s (8.7 to 10.1), and
  their JSON lines with `--overwrite` in 7.2 s (7.1 to 7.8).

## Decisions

| Question | Options | Choice |
|---|---|---|
| A bad line near the end | Write up to it, or verify first | Verify first. It parses twice, and stdin is copied to a file. A half-applied `--overwrite` cannot be undone. |
| Keys of other types | Refuse in a first pass, or copy the strings and then exit with 1 | One pass. An import can be repeated, and `--dry-run` is the first pass for those who want it. |
| Fetching strings | `GET` alone, `GETRANGE` with a limit, or `STRLEN` first | `STRLEN` first, one more command per key. `GET` alone can pull 1,000 values of 512 MiB, and `GETRANGE` returns an empty string for a key that was just deleted. |
| One name twice in a file | Concurrent operations, or wait for the first | Wait. Concurrent restores of one name are ordered by the hash of the value, and both report success. |
| JSON parser | `encoding/json`, or its successor | The successor. `encoding/json` replaces invalid UTF-8 and lone surrogates silently, which changes the data. |
| Resharding of the source | Ignore, or detect | Detect. A key that moves to a master that has been scanned is never listed. |

## Not kept

`GOGC=800` in the command, with 500,000 records, one run each on a busy machine, in CPU seconds: scan 0.93 to 0.75, backup
0.69 to 0.70, import from Valkey 2.00 to 1.98. That is too little for a heap of up to nine times the live data.

## 20 million names

Five nodes on one 32-core virtual machine, three runs each:

```sh
cd bench && go run . --scenarios operations --records 20000000 --cores 0-31 --cores-per-job 32
```

The runs before any change (e8aecbf) were stopped at 200 s without output, so there is no baseline at this size. Those of
3a97d0d were stopped after the scans.

| 3a97d0d | Client | Gateway | Command |
|---|---|---|---|
| Create: p50 of one caller; rate of 256 | 0.82 to 0.85 ms; 58,000 to 61,000/s | 0.97 to 1.2 ms; 37,000 to 38,000/s | 34 to 40 ms |
| Lookup | 0.16 to 0.17 ms; 128,000 to 136,000/s | 0.29 to 0.33 ms; 64,000 to 69,000/s | 34 to 39 ms |
| Delete | 0.83 to 0.92 ms; 51,000 to 58,000/s | 0.87 to 0.99 ms; 37,000 to 38,000/s | 32 to 39 ms |
| Scan | 7.5 to 11.7 s | 31 to 34 s, with `COUNT 1000` | 28 to 33 s |

A build with the last two changes below, timed with the shell against `quoreg dev` after `quoreg bench --records 20000000`,
took 21 to 25 s for `scan`, 8.4 to 12.9 s for `backup` and 24 s for `restore`.

| Change | Own gain |
|---|---|
| A node sorts only the end of a range. A partition holds 5,000 records at this size, and each page sorted all of them. | `BenchmarkVisitRange`: 2,718 to 367 ns per record at `COUNT 100`, and 320 to 75 at `COUNT 1000` |
| `Client.Scan` reads four ranges at once, through the scanner of the commands. | Not measured |
| A load submits a batch while it reads the next. | Not measured. It removes a third of the reading task's samples in a profile. |
| `scan` and `backup` run with `GOGC=800`, which had gained too little on 2 cores. | `scan`: 28 to 33 s became 21 to 25 s, on another machine and with less garbage at the nodes |
| A command builds only its own parser. | `quoreg version`: 43 to 11 ms of CPU time. The commands of the table were not timed again. |

The gateway's `SCAN` is now the slowest. Its cursor allows one page at a time, so the nodes, the gateway and the client
take turns. The text form of `scan` quotes binary values in one task.
