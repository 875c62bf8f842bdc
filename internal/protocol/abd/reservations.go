package abd

// LacksReservations reports whether a quorum is near its limits and no quorum has reserved the growth of the writes.
// MarkExhaustive then fails the Deletes of absent names.
func (r *Round) LacksReservations() bool { return r.nearLimit.IsQuorum() && !r.hasCapacity() }
