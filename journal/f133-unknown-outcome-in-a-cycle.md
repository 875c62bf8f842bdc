# F133: a cycle gives a write an unknown outcome

**Found.** From the manual and earlier journal entries. It affects Creates and timestamped writes despite a quorum.

**Cause.** The fence passes a write that has been sent (R26). That had two triggers.

1. A timestamp between the fence and the floor was accepted, although the fence was about to reach the floor. A write of any
   speed could be in its store phase at that moment.
2. A write queries before a cycle raises the floor, and is still storing 2.5 s later. The default timeout of 2 s has then ended it
   anyway, so this needs a longer timeout.

**Fix.** The first is fixed: a timestamp below the floor has expired, and is not sent. The second stays open.

**Why the second has no fix.** Take a Create that has been sent, and whose coordinator hears nothing until a cycle has ended. Two
members stay unreachable. The other three have no record of the name.

- In one history, its stores were lost. A success without a new store would be wrong, because the name stays absent without a Delete.
- In another, they arrived and only the replies were lost. A Get saw the name, a Delete removed it, a Get saw that, and the cycle
  reclaimed the tombstone. A new store would make one Create take effect twice, and "not applied" would be false too.

A cycle exists to remove all state of the name, so the three members can be identical in both histories. Only "unknown" is right in
both. A cycle that awaits every write in progress would wait forever for a crashed client. For a timestamped write, the same two
histories exclude "expired" and success.

**Rejected.**

- The clock as the mark of a Create, so that it stays current for the minimum age. That mark can merge with a value that a writer
  with a slow clock has stored and deleted since, and keep that value through the sweep of its tombstone.
- A new query after the fence. It decides only if it finds the write's own or a higher version.

**Cost.** A timestamp expires 2.5 s earlier, and also after a cycle that was interrupted at its floor. It is still older than the
minimum age. Coordinators of 0.3.0 keep the bug.

**Test.** `reclamation.TestF133TimestampBelowTheFloorHasExpired` and the mutation `timestamp-expires-at-fence`. For the open part,
`simulation.TestF133CreateThatOutlastsACycleSucceeds`.
