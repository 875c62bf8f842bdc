package node

import (
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/reclamation"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// clockSampler follows the clock that three members have reached (R29), from the clocks in their heartbeats.
type clockSampler struct {
	mutex    sync.Mutex
	readings [quorum.MemberCount]clockReading
	history  reclamation.ClockHistory
}

// clockReading holds the offset of a member's wall clock from this node's monotonic clock. It counts until expiryTime.
type clockReading struct{ offset, expiryTime time.Duration }

// recordReading notes that a member's clock has reached clock, in Unix microseconds.
func (s *clockSampler) recordReading(memberIndex int, clock uint64, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offset := time.Duration(clock)*time.Microsecond - now
	s.readings[memberIndex] = clockReading{offset: offset, expiryTime: now + servingTimeout}
}

// takeSample adds the third highest of the current readings to the history, if there are three.
func (s *clockSampler) takeSample(runtime platform.Runtime, ownIndex int) {
	clock, now := platform.ReadUnixMicroseconds(runtime), runtime.Now()
	s.recordReading(ownIndex, clock, now)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if offset, isKnown := s.selectQuorumOffset(now); isKnown {
		s.history.AddSample(now, offset)
	}
}

// getQuorumClock returns the time in Unix microseconds that three members have reached, by their current readings.
func (s *clockSampler) getQuorumClock(now time.Duration) (clock uint64, isKnown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offset, isKnown := s.selectQuorumOffset(now)
	return uint64(max(now+offset, 0).Microseconds()), isKnown
}

// selectQuorumOffset returns the third highest offset of the current readings. The caller holds the mutex.
func (s *clockSampler) selectQuorumOffset(now time.Duration) (offset time.Duration, isKnown bool) {
	offsets := make([]time.Duration, 0, quorum.MemberCount)
	for _, reading := range s.readings {
		if now < reading.expiryTime {
			offsets = append(offsets, reading.offset)
		}
	}
	if len(offsets) < quorum.Size {
		return 0, false
	}
	slices.Sort(offsets)
	return offsets[len(offsets)-quorum.Size], true
}

func (s *clockSampler) listSamples(now time.Duration) []wire.ClockSample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.history.ListSamples(now)
}
