# F108: the tombstones of a hash tag started no cycle

Found by a model acting as an independent tester.

- **Symptom.** A group that was full of the tombstones of one hash tag refused new names until an operator ran `reclaim`.
- **Cause.** The sample began at a random hash and ended after 32 KiB. It reached a tag in proportion to the gap before that tag,
  not to its records.
- **Fix.** The sample has 16 points, evenly spaced by record count. A cycle needs a ninth of the records to be tombstones, so a tag
  that holds them always contains a point.
- **Cost.** While there are enough tombstones for a cycle, a node reads up to 16 leaves of its table per second.
- **Test.** `simulation.TestF108TombstonesOfOneHashTagStartACycle`.
