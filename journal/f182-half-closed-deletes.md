# F182: a half-closing bulk load is refused its last DELs

**Found.** By a model acting as an independent tester. A load of 60 MB that half-closed was refused 344 of 600 `DEL`s,
and none by 0.3.0.

**Cause.** The fix of F77 refuses a closed client's `DEL` that was queued for over 200 ms, because it could undo a
Create. It also holds a closed client's backlog for 2 s.

**Fix.** Open, and not attempted. Such a `DEL` could be refused only if its name holds the value of a Create.

**Cost.** None yet.

**Test.** The script of F182 in `test/knownissues`, an expected failure.
