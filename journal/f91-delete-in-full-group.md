# F91: a Delete in a full group stored nothing

Found by a model acting as an independent tester.

- **Symptom.** In a group near its limit, `DEL` of an absent name was acknowledged, and a later `import` or an abandoned Put
  created the name.
- **Cause.** A new tombstone adds data, so the coordinator completed that Delete as a Get. The simulator's checker relabeled it
  as a read, and so could not notice.
- **Fix.** A Delete, like a Create, now reserves its record in its query. A node near its limit adds `FlagHasCapacity` to its reply
  if it has granted the reservation. With three of those, the tombstone is stored above the limit. With three refusals, the
  Delete fails with `ErrNoSpace`. The checker's exception is gone.
- **Rejected.** Always refusing would break the promise that deletes work in a full group.
- **Cost.** Tombstones can take a node above its limit, up to its physical capacity, until a cycle reclaims them. Nodes of 0.3.0
  never set the flag, so this Delete fails in a full group of them. Coordinators of 0.3.0 keep the bug.
- **Test.** `simulation.TestF91DeleteOfAnAbsentNameInAFullGroupOutranksAnAbandonedPut`, and the mutation
  `delete-in-full-group-stores-nothing`.
