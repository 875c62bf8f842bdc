package replication

import (
	"slices"
	"sync"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// rangeState tells the streams of a Receiver whether the values of a range still have to be fetched. It
// affects only the order and the size of chunks: every stream compares every range of its peer.
type rangeState uint8

const (
	rangeUnfetched rangeState = iota
	rangeReserved
	rangeFetched
)

// Receiver merges the tables of several peers concurrently, and fetches the values of each range from one of them.
type Receiver struct {
	local *replica.Replica

	// mutex guards states, and the fields of the streams that say so.
	mutex  sync.Mutex
	states map[register.HashRange]rangeState
}

// NewReceiver returns a Receiver for one recovery or one repair pass of local.
func NewReceiver(local *replica.Replica) *Receiver {
	return &Receiver{local: local, states: make(map[register.HashRange]rangeState)}
}

// MergeTable durably merges every record that peer held when the call began. If the peer's table would fit, it
// merges the records that free space before it returns register.ErrNoSpace, so that the next call succeeds.
func (r *Receiver) MergeTable(peer Peer) error {
	s, err := openStream(r.local, peer)
	if err == nil {
		s.defersRanges = true
		err = r.narrowAndMerge(s, s.pending)
	}
	if err == nil && len(s.deferred) > 0 {
		s.defersRanges = false
		slices.SortFunc(s.deferred, compareRanges)
		err = r.narrowAndMerge(s, s.deferred)
	}
	if err != nil {
		return err
	}
	if refusal := s.refusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

// narrowAndMerge makes ranges, which are in ascending order, the pending ones of s, and merges or defers them.
func (r *Receiver) narrowAndMerge(s *stream, ranges []peerRange) (err error) {
	s.pending, err = s.narrowRanges(ranges)
	if err != nil {
		return err
	}
	// With two tasks, one chunk is on the network while the other is being committed.
	return platform.Await(r.local.Runtime, func(done func(error)) error {
		r.local.Runtime.Go(func() { done(r.mergePending(s)) })
		return r.mergePending(s)
	})
}

// mergePending merges the pending ranges of s until none remains or a chunk fails.
func (r *Receiver) mergePending(s *stream) error {
	for {
		ranges, isComplete := r.reserveRanges(s)
		if isComplete {
			return nil
		}
		if len(ranges) == 0 {
			platform.Sleep(r.local.Runtime, reservationPollInterval)
			continue
		}
		err := s.mergeRanges(ranges)
		r.releaseRanges(s, ranges, err)
		if err != nil {
			return err
		}
	}
}

// reserveRanges removes the ranges of one chunk from s.pending, and those that no longer differ. It skips the
// ranges that another stream is fetching, until s has waited for reservationTimeout in total.
func (r *Receiver) reserveRanges(s *stream) (ranges []peerRange, isComplete bool) {
	isLikelyStale := s.peer.isLikelyStale()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var skipped []peerRange
	remainingBytes, visitedCount := int64(chunkBytes), 0
	for _, candidate := range s.pending {
		state, expectedBytes := r.states[candidate.Hashes], candidate.expectedBytes
		if state == rangeFetched || isLikelyStale {
			expectedBytes /= comparisonFactor
		}
		if len(ranges) > 0 && expectedBytes > remainingBytes {
			break
		}
		visitedCount++
		switch {
		case candidate.Digest == r.local.Store.Table().SummarizeRange(candidate.Hashes).Digest:
		case state == rangeFetched && s.defersRanges && candidate.Hashes.First != candidate.Hashes.Last:
			s.deferred = append(s.deferred, candidate)
		case state == rangeReserved && s.waitDuration < reservationTimeout:
			skipped = append(skipped, candidate)
		default:
			r.states[candidate.Hashes] = max(state, rangeReserved)
			ranges = append(ranges, candidate)
			remainingBytes -= expectedBytes
		}
	}
	s.pending = s.pending[visitedCount-len(skipped):]
	copy(s.pending, skipped)
	if len(ranges) == 0 {
		s.waitDuration += reservationPollInterval
	}
	return ranges, len(ranges)+len(s.pending) == 0
}

// releaseRanges ends the reservation of ranges. A failure also ends the other task of s.
func (r *Receiver) releaseRanges(s *stream, ranges []peerRange, failure error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure != nil {
		s.pending = nil
	}
	for _, released := range ranges {
		if failure == nil {
			r.states[released.Hashes] = rangeFetched
		} else if r.states[released.Hashes] == rangeReserved {
			r.states[released.Hashes] = rangeUnfetched
		}
	}
}
