package quorum

// Tally is a Collector for a caller that expects a particular view. Replies that have it cannot invalidate each other
// by R15, so they are only counted until another stamp arrives.
type Tally struct {
	// Expected must not change while the Tally is in use.
	Expected *View

	replied   Set
	collector *Collector // It is nil while every reply has the expected stamp.
}

// AddExpected records a reply whose stamp is Expected.GetStamp(memberIndex).
func (t *Tally) AddExpected(memberIndex int) {
	t.replied |= SetOf(memberIndex)
	if t.collector != nil {
		t.collector.Add(memberIndex, t.Expected.GetStamp(memberIndex))
	}
}

// Add records a reply with any stamp.
func (t *Tally) Add(memberIndex int, stamp Stamp) {
	if t.collector == nil {
		t.collector = new(Collector)
		for earlierIndex := range t.replied.All() {
			t.AddExpected(earlierIndex)
		}
	}
	t.replied |= SetOf(memberIndex)
	t.collector.Add(memberIndex, stamp)
}

// Remove stops counting the reply of memberIndex.
func (t *Tally) Remove(memberIndex int) { t.replied &^= SetOf(memberIndex) }

// Counted returns the members whose replies count (R15).
func (t *Tally) Counted() Set {
	if t.collector == nil {
		return t.replied
	}
	return t.replied & t.collector.counted
}

// GetMembersWithExpectedView returns the counted members that reported exactly Expected (R13).
func (t *Tally) GetMembersWithExpectedView() Set {
	if t.collector == nil {
		return t.replied
	}
	return t.replied & t.collector.GetMembersWithView(*t.Expected)
}
