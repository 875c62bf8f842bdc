# A few blocking callers

## Problem

All tuning had used open loops, one caller, or hundreds of callers. `valkey-benchmark -t set -c N -r 100000 -d 100` against
`quoreg dev` on two cores showed what lies between: 960 to 1,100 SETs per second for one connection, and 770 to 1,050 for
four. Four goroutines that called `Get` were slower than two.

The flush interval and the commit pause both wait for further operations. A fixed number of blocked callers sends none, so
each call paid 1 ms for a flush and up to 7.5 ms for a commit. 0.1.0 had the same fault with a shorter pause: 1,150 to 1,240
SETs per second for four connections.

## Designs

The figures are thousands of calls per second from 16 goroutines or connections on a shared 2-core VM, as ranges of two to
four runs. Runs of one binary differed by up to a factor of 2 when the host was busy.

| | Design | `Put` | `Get` | `SET` |
|---|---|---|---|---|
| 0 | Before | 3.4–4.2 | 11–16 | 2.9–4.1 |
| 1 | A store remembers the size of a batch that its timer started. A coordinator remembers the number of calls at every flush. Reaching the number ends the wait, and exceeding it forgets the number. | 6.9–7.1 | 12–16 | 4.8–4.9 |
| 2 | The coordinator counts only when its timer expires, and does not take the first caller that returns for the only one. | 8.5–9.1 | 51–68 | 4.3–5.1 |
| 3 | A store tolerates eight commits of another size. | 11–17 | 53–74 | 4.7–7.9 |
| 4 | The gateway's dispatcher no longer postpones its next poll for writes, only for reads. | 14 | 54–66 | 9.9–11 |
| | Suspend the pauses for a time after one in which nothing arrived (`8d1601e`, not kept) | 9.8–10, against 8.4–12 | | 5.1–7.4, against 6.8–7.9 |

Design 1 gained nothing for reads, because the first caller to return was flushed alone and reset the count to 1. Design 3 is
needed because a member that is not among the first three sees two rounds of stores at once.

The last row is simpler, and I expected it to win with several groups, where the number of writers per group varies. With four
groups on two cores both were limited by CPU time. It would also add commits after every stall of an open loop, just when a
backlog has to drain.

## Open loops

Design 3 made open loops commit more often, in two ways.

- One timeout allowed eight small commits. The model of 30 stores on one disk went from 80% to 92% busy. A timeout now allows
  one, and each confirming commit one more, which restored 80%.
- A model that reviewed the change found that random single writes confirm a count of 1 indefinitely. One store with a request
  every 2 ms kept its disk 25% busy instead of 11%. The count must now be above 1 and occur in two timeouts, which gives 12%.

In one pair of runs each on 32 cores, p99 was 42 / 65 before and 40 / 48 after for 200 nodes on tmpfs, and 13 / 24 and 14 / 24
for 20 nodes on the disk.

## Result

`cd bench && go run . --scenarios callers` on two cores of a 32-core VM, three alternating runs, in thousands per second:

| Callers | | `7e72f33` | `3e5d12b` |
|---|---|---|---|
| 4 | `Put` | 0.85 (0.83–1.2) | 4.2 (4.2–4.3) |
| 16 | | 3.3 (3.0–4.4) | 16 (12–18) |
| 64 | | 13 (12–17) | 51 (35–60) |
| 4 | `Get` | 9.1 (3.4–11) | 16 (14–23) |
| 16 | | 11 (10–20) | 61 (51–65) |
| 64 | | 38 (37–45) | 205 (171–245) |
| 4 | `SET` | 0.81 (0.70–2.1) | 5.1 (4.2–5.7) |
| 16 | | 4.0 (2.5–5.8) | 12 (11–16) |
| 64 | | 17 (11–19) | 34 (24–36) |
| 4 | `GET` | 9.7 (7.0–15) | 14 (13–15) |
| 16 | | 24 (19–30) | 32 (25–35) |
| 64 | | 54 (30–60) | 59 (56–64) |

One connection with pipelines of 1,000 SETs still takes 4 to 5 ms per pipeline. The gateway reads it in several parts, and the
later parts probably wait for a pause.
