# F194: the procedure that removes hosts stopped live ones

**Found.** By a model acting as an independent tester. With over 15 hosts, following it stopped a host that still had
members.

**Cause.** Step 4 stopped each host that `status --summary` did not list, but the summary abbreviates long lists of
hosts.

**Fix.** The step asks `check-stop --host`, which reads the members from the directory.

**Cost.** None.

**Test.** `TestAddAndRemoveHostsUnderLoad` checks that answer for freed hosts, and `TestRestartHostsUnderLoad` for hosts
with members. Only the manual changed, so neither fails without the fix. The script of the tester passes with the new
step.
