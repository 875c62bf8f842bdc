# F209: `group recover` could not start from a retired node

**Found.** By a model acting as an independent tester. With all five disks of the only group lost, `--retired-nodes`
gave "every seed that answered is uninitialized". If that node stopped midway, the error did not name it.

**Cause.** The command read the directory only from its seeds, and reported only the state of the members.

**Fix.** Retired nodes are seeds too. A recovery that makes no progress names them.

**Cost.** None.

**Test.** `admin.TestF209RecoverGroupFromARetiredNodeAlone` and `admin.TestF209RecoveryNamesARetiredNodeThatHasStopped`.
