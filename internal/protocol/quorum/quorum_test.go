package quorum

import (
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// TestSelectMatchesDefinition compares Select with the definition of R4 for every combination of three to five tags.
func TestSelectMatchesDefinition(t *testing.T) {
	for replyCount := Size; replyCount <= MemberCount; replyCount++ {
		for combination := range 1 << (2 * replyCount) {
			tags := make([]register.Tag, replyCount)
			for index := range tags {
				tags[index].Counter = uint64(combination >> (2 * index) & 3)
			}
			highest := slices.MaxFunc(tags, register.Tag.Compare)
			expected := Selection{Tag: highest, HighestCounter: highest.Counter}
			for _, candidate := range tags {
				var atLeast, atMost Set
				for index, tag := range tags {
					if !tag.Less(candidate) {
						atLeast |= SetOf(index)
					}
					if !candidate.Less(tag) {
						atMost |= SetOf(index)
					}
				}
				if atLeast.IsQuorum() && atMost.IsQuorum() {
					expected.Tag, expected.IsConfirmed = candidate, true
				}
			}
			if actual := Select(slices.Clone(tags)); actual != expected {
				t.Fatalf("Select(%v) = %+v, expected %+v", tags, actual, expected)
			}
		}
	}
}

func TestMergeConfirmsOnlyEqualConfirmedTags(t *testing.T) {
	low := Selection{Tag: register.Tag{Counter: 1}, HighestCounter: 3, IsConfirmed: true}
	high := Selection{Tag: register.Tag{Counter: 2}, HighestCounter: 2, IsConfirmed: true}
	unconfirmed := Selection{Tag: high.Tag, HighestCounter: 2}
	for _, testCase := range []struct{ first, second, expected Selection }{
		{high, high, high},
		{high, unconfirmed, unconfirmed},
		{low, high, Selection{Tag: high.Tag, HighestCounter: 3}},
		{high, low, Selection{Tag: high.Tag, HighestCounter: 3}},
	} {
		if actual := testCase.first.Merge(testCase.second); actual != testCase.expected {
			t.Errorf("%+v.Merge(%+v) = %+v, expected %+v", testCase.first, testCase.second, actual, testCase.expected)
		}
	}
}

func TestCollectorDiscardsSupersededIncarnationInAnyOrder(t *testing.T) {
	first, second := register.Tag{Counter: 1}, register.Tag{Counter: 2}
	oldView, newView := View{first, first, first, first, first}, View{second, first, first, first, first}
	stamps := []Stamp{{first, oldView}, {first, oldView}, {first, newView}}
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 2, 0, 0}} {
		var collector Collector
		for _, memberIndex := range order {
			collector.Add(memberIndex, stamps[memberIndex])
		}
		if actual, expected := collector.Counted(), SetOf(1)|SetOf(2); actual != expected {
			t.Errorf("order %v: Counted() = %05b, expected %05b", order, actual, expected)
		}
		if collector.Add(0, Stamp{second, newView}); !collector.Counted().IsQuorum() {
			t.Errorf("order %v: Counted() = %05b after the new incarnation replied, expected a quorum", order, collector.Counted())
		}
		if actual, expected := collector.GetMembersWithView(newView), SetOf(0)|SetOf(2); actual != expected {
			t.Errorf("order %v: GetMembersWithView() = %05b, expected %05b", order, actual, expected)
		}
	}
}
