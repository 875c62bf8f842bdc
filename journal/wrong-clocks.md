# Wrong clocks and timestamped deletes

## Problem

Thresholds only rise. Three clocks that were a year ahead for 3 s therefore expired every PutAt for a year. One slow
coordinator clock, or two slow preferred members, made every correct timestamp invalid. Both reproduce in the simulator
on 25c1f7f (`TestShortClockStepHasNoLastingEffect`, `TestTwoWrongClocksDoNotDecideValidity`).

## The bound on F

| Question | Choice | Rejected |
|---|---|---|
| Source of samples | Heartbeats, whose requests now carry a clock too. No added traffic. | A poll of the peers, which would wake idle nodes |
| Memory | Only the suffix minima matter. Eight are kept; merging the closest two can only lower a bound. | One sample per second, for a `--min-age` without a limit |
| Reporting | The minima are in the node's status, and the command computes the bound and the time to wait. | A new request kind, which old nodes do not know |
| No bound | The command still scans, and fails only when it would raise a threshold. | Failing at once, which broke `reclaim` on a new cluster with only young tombstones |

A heartbeat's clock counts for 6 s, so in the samples a step of 9 s can last 15 s, above the shortest minimum age. A cycle
therefore also reads three clocks when it begins. Two steps with no sample between them still count as one long step.

## Waiting for a third clock

The first version kept an undecided query in flight only while a *responsive* member had yet to reply, and otherwise
repeated it. With the deciding member 30 ms away and recently silent, 6 of 8 seeds timed out. The query now stays in
flight and is hedged, unless such batches would take over half of the in-flight limit, which the second queries of reads
share.

## What else a clock reaches

| State | Finding |
|---|---|
| Counters of R2 | Capped at 1 s above the replies' median, so a lasting error needs the coordinator and two members. It affects only the names written meanwhile. |
| `sequence` of writes, incarnations and move targets | It only breaks ties between equal counters, and those counters use no clock or rise by the query. |
| Announced addresses | **Fault.** They were ordered by the wall clock within an incarnation. Two members that had announced with fast clocks, and then changed addresses, never found each other. A member now outranks its own old announcement. |
| Schedule of automatic cycles | It compared marks with the node's own clock. It now uses the bound. Its delays are monotonic. |

## Checks

Seeds 0 to 9,999 passed with DeleteAt and clock steps, as did 30,000 random schedules of `internal/protocol/reclamation`
with DeleteAts and repeated cycles. Neither found a counterexample to R29 or R30.
