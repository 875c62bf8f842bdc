# F155: overwrites of one name exhaust the reservations

**Found.** By a model acting as an independent tester. 500 overwrites of 30 KB per second on one name made 43% of new
names fail with "no space" on almost empty volumes of 32 MiB.

**Cause.** A coordinator added the bytes of every operation to a query, and the node subtracted the stored record once per
name. It subtracted nothing if the entry asked for the value, as it does for a Restore, or for a Put that shares it with a Get.
The node reserved the difference as growth.

**Fix.** A query counts the largest write of each name. A name that is written and whose value is needed gets a second entry
without the value, so that the node subtracts its record. Nodes of 0.3.0 need no change.

**Cost.** That second entry, for example for each name of an `import`. Coordinators of 0.3.0 keep the bug.

**Test.** `simulation.TestF155OverwritesOfOneNameReserveNoGrowth`.
