# F89: `--host ADDRESS` selected the wrong members

**Found.** By a model acting as an independent tester. `group remove --host ADDRESS` removed nothing and told the
operator to shut down live nodes. `check-stop --host ADDRESS` approved a stop that lost a quorum.

**Cause.** The address resolved to the first member that had it, which could belong to a removed group. The selection
also required the same IP address, so it omitted a machine's other pods. `--host IP` had the second mistake too, and
`--host OLD_NAME` the first.

**Fix.** Every form resolves to host names, and selects all members with those names. `group remove` considers removed
groups only if no live member matches, and never one whose address a live member has.

**Cost.** Machines that share a host name count as one in these commands, as they already did for colocation.

**Test.** `admin.TestF89EverySpellingOfAHostSelectsAllItsMembers`,
`admin.TestF89RemoveHostNeverListsALiveAddressAsRemoved`.

**Independent check.** A second model showed that the first fix made `group remove --host IP` remove the groups of
another machine with the same name. That command now refuses an address whose host name other IP addresses share
(`admin.TestF89RemoveHostRefusesAnAddressWhoseHostNameIsShared`).
