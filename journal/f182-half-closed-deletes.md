# F182: a half-closing bulk load is refused its last DELs

**Found.** By a model acting as an independent tester. A load of 60 MB that half-closed was refused 344 of 600 `DEL`s,
and none by 0.3.0.

**Cause.** The fix of F77 refused a closed client's `DEL` that was queued for over 200 ms, because it could undo a
Create. It also holds a closed client's backlog for 2 s.

**Fix.** Such a `DEL` is refused only if its name exists.

**Failed attempt.** The first version refused it only if the name had the version of a Create. A tester then abandoned a `DEL` of an
existing name, and created that name. The Create was acknowledged, and the `DEL` removed the name up to 1.8 s later.

**No fix for existing names.** A Create of an existing name stores nothing, and a client that gives up half-closes as `nc -N` does. The
gateway therefore gets the same input and replies from a healthy load as from that tester. The refusal is the safe result.

**Wider after a stall.** A `DEL` that the wait of [F165](f165-close-behind-receive-window.md#slow-links) has delayed is refused at any age,
because that wait would otherwise move it behind a Create. After one stall of 70 ms, a tester's `nc -N` at 50 Mbit/s was refused 159 to 292
of about 400 `DEL`s in 4 of 4 trials. Before, 1 of 8 trials had refusals.

**The refused `SET`s** were queued behind such a `DEL` of their name. In a trace, it was deferred at an age of 19 to 38 ms, and waited for
the close until 283 to 358 ms. The `SET` then found no later write, but its client had closed and it was over 200 ms old, which R24
refuses. Restarting that age after a deferral would apply it. That was not built, because the limit also protects a newer write whose
clock is behind, which no query recognizes as later.

**Cost.** The `DEL` of an absent name stores a tombstone, which outranks a Create that is being stored at that moment, as any Delete does.

**Tests.** `TestF182…` in `test/gateway`. `TestF182HalfClosingLoadDeletesExistingName` and
`TestF182HalfClosingLoadOnSlowLinkSucceedsAfterShortStall` are expected to fail.
