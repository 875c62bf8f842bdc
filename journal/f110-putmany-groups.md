# F110: PutMany coupled independent entries

**Found by:** A model acting as an independent tester.

**Symptom:** `PutMany` failed a healthy group's names while another group was down, and refused an overwrite of equal
size that a larger entry followed.

**Cause:** Its requests ran in sequence and each waited for all groups. Combined Puts shared the result of the last.

**Fix:** A call that needs several requests runs one plan per group. After `ErrNoSpace`, the smaller combined entries
are sent by themselves.

**Cost:** Such a call has one goroutine and up to 4 MiB in flight per group.

**Tests:** `quoreg_test.TestF110*`.
