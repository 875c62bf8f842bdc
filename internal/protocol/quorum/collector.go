// Package quorum decides which replies count toward a quorum (R15) and which version they select (R4, R10).
package quorum

import (
	"iter"
	"math/bits"
)

const (
	// MemberCount is the number of members of a group.
	MemberCount = 5
	// Size is the number of members of a quorum.
	Size = MemberCount/2 + 1
)

// Set is a set of member indexes.
type Set uint8

// AllMembers contains every member index.
const AllMembers Set = 1<<MemberCount - 1

// SetOf returns the set that contains only memberIndex.
func SetOf(memberIndex int) Set { return 1 << memberIndex }

// Contains reports whether memberIndex is in s.
func (s Set) Contains(memberIndex int) bool { return s&SetOf(memberIndex) != 0 }

// IsQuorum reports whether s has at least Size members.
func (s Set) IsQuorum() bool { return bits.OnesCount8(uint8(s)) >= Size }

// All iterates over the member indexes of s in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for remaining := s; remaining != 0; remaining &= remaining - 1 {
			if !yield(bits.TrailingZeros8(uint8(remaining))) {
				return
			}
		}
	}
}

// Collector counts the replies of one group to one request by member index. The zero value is empty.
type Collector struct {
	counted Set
	stamps  [MemberCount]Stamp
	highest View
}

// Add records a reply, which replaces any earlier one from memberIndex.
func (c *Collector) Add(memberIndex int, stamp Stamp) {
	c.counted |= SetOf(memberIndex)
	c.stamps[memberIndex] = stamp
	for index, incarnation := range stamp.View {
		if c.highest[index].Less(incarnation) {
			c.highest[index] = incarnation
		}
		if c.stamps[index].Incarnation.Less(c.highest[index]) {
			c.counted &^= SetOf(index)
		}
	}
}

// Counted returns the members whose replies count.
//
// Invariant: no reply has reported a higher incarnation of a counted member than the one that it replied under.
func (c *Collector) Counted() Set { return c.counted }

// GetMembersWithView returns the counted members that reported exactly view (R13).
func (c *Collector) GetMembersWithView(view View) (members Set) {
	for memberIndex := range c.counted.All() {
		if c.stamps[memberIndex].View == view {
			members |= SetOf(memberIndex)
		}
	}
	return members
}
