package node

import (
	"errors"
	"sync"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// refusalState keeps the register.ErrNoSpace of a refused commit until the node is known to hold what it refused. The
// store reports a refusal only for a time, and the samples of repair may not reach the missing record within it.
type refusalState struct {
	mutex   sync.Mutex
	refusal error
	// isRecent reports that the store still reports refusal. observationCount counts the times that it did.
	isRecent         bool
	observationCount uint64
	// mergedPeers holds the peers whose whole tables the node has held since the last of those times.
	mergedPeers quorum.Set
}

// observeShortage takes the result of Store.Shortage, and returns it or else the kept refusal.
func (s *refusalState) observeShortage(shortage error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRecent = errors.Is(shortage, register.ErrNoSpace)
	if s.isRecent {
		s.refusal, s.mergedPeers = shortage, 0
		s.observationCount++
	}
	if shortage != nil {
		return shortage
	}
	return s.refusal
}

// startComparison precedes a comparison with a peer's table. isNeeded reports that only a complete one can end the
// refusal. observationCount is for recordMerge.
func (s *refusalState) startComparison() (observationCount uint64, isNeeded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.observationCount, s.refusal != nil && !s.isRecent
}

// recordMerge notes that the node holds all records of a peer. An acknowledged record that it lacks is at three of its
// four peers, so any two of them include a holder.
func (s *refusalState) recordMerge(memberIndex int, observationCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refusal == nil || s.isRecent || observationCount != s.observationCount {
		return
	}
	if s.mergedPeers&^quorum.SetOf(memberIndex) != 0 {
		s.refusal = nil
	}
	s.mergedPeers |= quorum.SetOf(memberIndex)
}
