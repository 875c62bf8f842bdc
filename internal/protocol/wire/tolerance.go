package wire

import "github.com/korimo/quoreg/internal/protocol/quorum"

// CanStoreAll reports whether a node with the NodeStatus.State state and the NodeStatus.Failure failure counts in the
// quorum of every name. A full node has refused records that its peers hold, and also refuses their write-backs. It
// reports that failure for as long as it may lack them.
func CanStoreAll(state State, failure string) bool { return state == StateServing && failure == "" }

// Tolerance counts the members of one group by what they can store.
type Tolerance struct{ committingCount, storingAllCount int }

// AddMember counts a member with the NodeStatus.State state and the NodeStatus.Failure failure.
func (t *Tolerance) AddMember(state State, failure string) {
	if CanCommit(state, failure) {
		t.committingCount++
	}
	if CanStoreAll(state, failure) {
		t.storingAllCount++
	}
}

// CountToleratedFailures returns the number of members that can stop while every name keeps a quorum. It is negative
// only if no quorum can commit, because full members still serve the names that they hold.
func (t *Tolerance) CountToleratedFailures() int {
	return max(t.storingAllCount-quorum.Size, min(t.committingCount-quorum.Size, 0))
}
