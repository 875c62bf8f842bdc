# Fourth design review

A model that wrote none of the code reviewed `180b292` to `2c8b03f`. It found no wrong answer, no loss of acknowledged
data and no violation of P3.

## Fixed

1. **One paused node hid its whole host.** If a host's relay was down or had been guessed wrongly, a probe of a paused
   node blocked every other dial there. In a test, 10 serving nodes got no stores, since no quorum needed them. A relay
   that answers or refuses connections now shows that the host runs.
2. **A restore could stop itself.** Restored tombstones have old marks. In a cluster that has run for the minimum age,
   1,000 of them and one per 2 values start a cycle, whose sweep refuses the remaining values. Tombstones now come last,
   and one that the fence passes during its store is no error. This follows from the code; the tests cover the order and
   the error, not a real cycle.
3. **A timestamped value that was restored over a Create** was stored, but listed as skipped with the exit code 1.
4. **A host that restarted without a relay** was used again at one member per 250 ms, because the cleared routes guessed
   the old relay again.

## Checked

- **Mirror.** The entry's sequence is loaded before its content, and the atomic addition on the header orders that
  content before the second load. Moving or removing an entry changes the header. Without the second load,
  `TestConcurrentUpdateIsNeverTorn` failed five of five runs. An odd sequence now has a deterministic test and a
  mutation.
- **Routes.** `route_test.go` covers paused, killed and restarted hosts, a second supervisor and a firewalled relay. It
  fails without the guess, the limit on probes, the exception for a quorum, the relayed sync, or the sharing of a new
  relay port. It passes without the exception in `permitFallback` for a relay that has never answered.
- **`25c1f7f`.** Its relay forwarded a directory sync and a status call, without TLS. Format 2 was written from its
  nodes and restored into them with the timestamps. Its command neither reads nor replaces that file, as the changelog
  says.
- **Nodes**, by reading only. The mirror is filled through the path of a query, under the same generation. A node that
  skips the seeds still calls them once a peer fails. Heartbeats continue once per second.

I expected a killed node to take all probes of its host. The test did not show that, so probes have no fixed order.

## Changed tests

| Test | Verdict |
|---|---|
| `backup/format_test.go` | Stricter, but it no longer writes format 1, which `TestBackupFormat1OmitsTimestamps` does. |
| `coordinator/members_test.go` | Stricter: any two members are silent. |
| `coordinator/flush_test.go` | As strict. It pins the previous `CostFactor`, and keeps its limits. |
| `pacing_test.go` | As strict: equality with the new default. |
| `startpacer_test.go`, `abd/timestamp_test.go` | Only further cases |
| `abd/trace_test.go` | As strict. The store of a DeleteAt must be a tombstone. |
| `restore_benchmark_test.go` | A benchmark. It stops recording a history that it did not check. |
| The other eight files | Only adapted to changed signatures |

## Open

- With a standing queue of 10 ms and a gain of 8, a flush whose queries all go to a group without a quorum delays the
  next flush of every group by up to 155 ms. A flush with only bulk queries does so until they end.
- A paused node behind a silent relay looks like a paused host. The other nodes there are dialed only for a quorum.
- If a relay answers for other nodes and loses one member's frames, a quorum that needs that member waits for the resend
  after 400 ms. The third retry used to go directly.
- A restored DeleteAt outranks a concurrent Create. That is linearizable, and R5 states it.
- On one busy core, the starts of a supervisor's nodes take up to 32 s in total, instead of 4 s.
