# A complete mirror that answers a host frame as a whole

## Problem

In the main job a relay answers about 2 million names per second, in frames of about 250 names in 40 sections. The first mirror
(`mirror.md`) cost a system call, a lock and three atomic additions per section, and overlapped only the six cache misses of one section.
It forwarded a section for an absent name, an overlapping overwrite or any insertion. It emptied itself when it was full or a placement
changed, and was off above 170,000 records.

## Method

The benchmarks are in `internal/network/mirror`. They have 40 tables of 50,000 records, uniform names, and overwrite 4 MiB between two
measurements, so the core's own caches and much of its TLB are cold. The machine is a 2.3 GHz Xeon under KVM whose other cores were busy,
so equal runs differ by 15%, and sometimes by 50%. Figures are medians of three alternating runs. Without that eviction the same code took
115 ns per name, and with it 170. A profile of the main job gave about 180.

The limit: 256 independent loads after the same eviction take 15 ns each in 32 MiB of huge pages and 30 to 45 ns in 512 MiB, against
33 and 66 in small pages. One slot and one cell therefore need 45 to 60 ns, and hashing, parsing and copying take about 50 more. One line
of a cell costs as much as three, so the walks of the nested page tables decide, and not the bytes.

## Each change by itself

| Relay, ns per name | Tags | Values |
|---|---|---|
| The first mirror | 415 | 394 |
| **This design** | 169 | 173 |
| With small pages | 293 | 266 |
| With an `fcntl` per section in place of the robust futex | 247 | 259 |
| With one section at a time | 210 | 232 |
| Without the prefetch of headers and placements (another series, against 205 and 203) | 205 | 215 |
| With atomic instructions as barriers, as on arm64 (another series, against 160 and 171) | 173 | 181 |

The last two are within the noise here. In the profile of the main job, those two misses had a sixth of the time of the answers.

| Node, ns per record in commits of 40 | Equal lengths | Lengths that vary by 20 bytes | No mirror |
|---|---|---|---|
| The first mirror | 497 | | 235 |
| One hash per record, two locks per chunk, aligned cells in huge pages | 315 | 352 | 180 |
| **Also overwrites in place with another length** | 309 | 309 | 179 |
| With atomic instructions as barriers | 336 | 337 | 221 |

The code of the last column did not change, so its spread is the noise. The mirror's part fell from about 260 to 130 ns.

While a name is overwritten 100,000 times per second, 16,000 to 25,000 of a million reads of it are forwarded without a retry, and 13 with it.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Which names | All. An absent name needs no entry, a query changes nothing, and the generations that ordered insertions against placements are gone. | A cache forwards a section of six names for one miss, and needs eviction. |
| Placements | A fingerprint and a sweep per shard in the header, so a move or a reclamation keeps the bank. Omitting that lookup gains 5 to 10%. | In each cell, they need a new copy at each step of a reclamation. A list of runs needs a search. |
| Growth | A second bank in the same sparse region, filled in the background. That one mechanism also does the first copy, shrinks, and removes free cells and removed slots. | Another region needs another announcement. Doubling only the index copies less, but needs a second mechanism to shrink. |
| Cells | Whole cache lines with a free list per size. A name of up to 28 bytes shares one line with its tag. | Alignment to 8 bytes saves 20% of the memory, but most tags would span two lines. |
| The owner | A robust futex on a parked thread. In 2,000 exits of real processes, half by SIGKILL, the relay never answered once the `flock` was free. | A list shared by all regions saves threads, but unmapping one region during the exit could end the kernel's walk. |
| Samples | A reservoir in the header | A frame to the node wakes it. |
| Memory | What the table leaves of its limit, plus 32 MiB, so the worst case of a node is what it was. | Counting it toward the limit would halve the capacity of existing nodes. |

A bank has 201 to 210 bytes per record of 145. A copy takes 320 to 490 ns per record: 55 steps for 50,000 records, and 10,800 for 10 million.
Its slowest 1% of steps took 2 to 7 ms. I take those for the first touch of a huge page in this virtual machine, which happens without a lock.
With 25 processes of 500,000 records, each had a mirror of 101 MB beside a table of 85.

## What failed

- I kept a mirror for any relayed load. An import of new names into 40 nodes on three cores then ran at 169,000, 195,000 and 219,000 per second,
  against 253,000, 321,000 and 365,000 with 0.4.0, whose mirror had given up at 32 MiB. Zeroing pages and copying at each doubling took 45% of the nodes' time, and no
  query found a name. A new name now counts against the mirror: 270,000, 327,000 and 281,000 in the same three rounds.
- Prefetching a fixed 12 names ahead was up to 10% slower than bursts of 48. Bursts of 256 gained nothing more.
- No gain: collecting the addresses for one tight loop of prefetches, and `PREFETCHW` in the node.
- Regions of 34 MiB in place of 8 GiB of address space were 5 to 10% faster, probably because they share pages of the page table. Growth without an
  announcement is worth that.
- With absent names answered, a test that took counter 0 for "no answer" could no longer fail. Its mutation showed that.

## What remains

In one run of the main job with host frames, `answerSections` took 2.2 of the relays' 7.2 cores, or about 220 ns per name if all five members are
asked. That is twice the limit above. 43% of it is waiting in prefetches, and no other line has over 8%. The table's own three dependent misses are the larger part of a merge. Sharing the table
itself would save the mirror's 130 ns per record, or 0.3 cores in the main job, and its memory.
