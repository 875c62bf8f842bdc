# F155: overwrites of one name exhaust the reservations

**Found.** By a model acting as an independent tester. 500 overwrites of 30 KB per second on one name made 43% of new
names fail with "no space" on almost empty volumes of 32 MiB.

**Cause.** A coordinator adds the bytes of every operation to a query, and the node subtracts the stored record once per
name. It reserves the difference as growth.

**Fix.** Open. Not attempted. The coordinator should count the largest write per name.

**Cost.** None yet.

**Test.** `test/knownissues/scripts/clients/f155_hot_overwrites_cause_no_space.py`.
