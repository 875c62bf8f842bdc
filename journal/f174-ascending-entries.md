# F174: Ascending sizes of one name time out in a full group

**Found by:** A model acting as an independent tester.

**Symptom:** A `PutMany` with an overwrite that fits, followed by thousands of ever larger entries of that name, failed
with "no quorum". A model that followed a lead found a second case: such an overwrite failed as unavailable, with one larger
entry, if another entry's group was down.

**Cause:** The fix of F110 repeated the smaller entries after `ErrNoSpace`. Each round removed only the largest one. And a
call that fitted in one request began that repetition only after the request had waited for all its groups.

**Fix:** After a refusal, one further request stores the last of the shortest entries. Its result is final: if it is refused,
so would all others be, and if it is stored, the later ones would add data. A call that may need that request runs one plan
per group.

**Cost:** An entry between the shortest and the refused one gets `ErrNoSpace` even if it fits the value from before the call,
as it would in separate Puts.

**Tests:** `quoreg_test.TestF174*`. The gateway had the right results already: 3,000 pipelined overwrites before a larger `SET`
succeeded in a full group, one at a time.
