# F100: one or two members refused a write

Found by a model acting as an independent tester.

- **Symptom.** New names got "no space" with only one or two members near a limit, if others were paused or late, or a relay died.
- **Cause.** Once no further reply was expected soon, the coordinator refused unless three replies were below their limits. One
  flag stood for both a configured limit and a refused reservation.
- **Fix.** Only three members can refuse. Otherwise a write that adds data proceeds once three members have reserved physical
  capacity for it (`FlagHasCapacity`), and repeats its query until then. It still asks all members before it exceeds a limit.
- **Cost.** While members are down, the others can exceed their limits, up to their physical capacity. With two members down and
  one at its physical capacity, such a write is unavailable at its deadline, instead of getting `ErrNoSpace` at once.
- **Deletes.** The fix of [F170](f170-delete-in-a-full-mixed-group.md) refused a Delete as soon as the member with the third reservation was
  2 ms late. It now awaits that member until it is down or 100 ms late. A tester found that the first version only repeated the
  query, and so never saw the reply of a steadily late member. The Delete now stays in its batch.
- **Tests.** `simulation.TestF100*`, and the mutation `two-members-refuse-growth`.
