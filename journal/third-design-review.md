# Third design review

A model that wrote none of the changes read R5, R7, R11, R23, R24, R29, R30, the split partitions, import and export. It
found no wrong answer and no data loss. Only R11 got new schedules; the rest is reading.

| Finding | Change |
|---|---|
| No directed test ran a whole cycle between two chunks of a move. | A schedule does, while random members miss stores. It found no counterexample. |
| `mover.moveRun` compares thresholds before it cancels a move to a full group, so a cycle should restart that copy. | Confirmed and fixed. It needs a threshold that rises while no scan has seen the target: the write-backs of a scan copy the records, and the move then has nothing to be refused. |
| `new-tag-on-retry` did not compile, and `move-reads-only-owner` failed for another reason than its own. `scripts/mutate --check` sees neither. | Both are repaired. |
| The tests of unused relays and of the latency of blocked writers were deleted with the flush cycles, although both properties remain. | Both are restored. |

Wrong guesses: that a compaction pass misses the records that `SetHasher` moves (it ends by a byte count, and wraps
around), and that the first poll of a connection hides its time in the accept queue from R24 (the first turn reads
before any poll counts).
