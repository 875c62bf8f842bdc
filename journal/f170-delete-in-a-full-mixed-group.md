# F170: a Delete in a full group of two releases timed out

**Found.** By a model acting as an independent tester. Two members ran each release and the fifth was stopped, as in a rolling
rollback. A Delete of an absent name took its whole timeout, and reported "no quorum".

**Cause.** A member of 0.3.0 that is near its limit never reports a reservation. With two reservations and two such replies, the
Delete was neither granted nor refused, and awaited the stopped member. The fixes of F91 and F100 introduced that wait.

**Fix.** If three members are near their limits and no other is expected to answer, the Delete fails at once with "no space", as
it does in a full group of 0.3.0.

**Rejected.** Taking such a reply as a reservation. It is identical to the refusal of a current member.

**Cost.** The Delete still fails in that state. Its error is now immediate, and names the cause.

**Test.** `abd.TestF170DeleteInAFullGroupFailsOnceNoMemberCanReserveIt`.
