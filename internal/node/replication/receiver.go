package replication

import (
	"slices"
	"sync"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

// partitionState tells the streams of a Receiver whether the values of a partition still have to be fetched. It
// affects only the order and the size of chunks: every stream compares every partition of its peer.
type partitionState uint8

const (
	partitionUnfetched partitionState = iota
	partitionReserved
	partitionFetched
)

// Receiver merges the tables of several peers concurrently, and fetches the values of each partition from one of them.
type Receiver struct {
	local *replica.Replica

	// mutex guards states, and the fields of the streams that say so.
	mutex  sync.Mutex
	states [table.PartitionCount]partitionState
}

// NewReceiver returns a Receiver for one recovery or one repair pass of local.
func NewReceiver(local *replica.Replica) *Receiver { return &Receiver{local: local} }

// MergeTable durably merges every record that peer held when the call began.
func (r *Receiver) MergeTable(peer Peer) error {
	s, err := openStream(r.local, peer)
	if err != nil {
		return err
	}
	// With two tasks, one chunk is on the network while the other is being committed.
	return platform.Await(r.local.Runtime, func(done func(error)) error {
		r.local.Runtime.Go(func() { done(r.mergePending(s)) })
		return r.mergePending(s)
	})
}

// mergePending merges the pending partitions of s until none remains or a chunk fails.
func (r *Receiver) mergePending(s *stream) error {
	for {
		indexes, isComplete := r.reservePartitions(s)
		if isComplete {
			return nil
		}
		if len(indexes) == 0 {
			platform.Sleep(r.local.Runtime, reservationPollInterval)
			continue
		}
		err := s.mergePartitions(indexes)
		r.releasePartitions(s, indexes, err)
		if err != nil {
			return err
		}
	}
}

// reservePartitions removes the partitions of one chunk from s.pending, and those that no longer differ. It skips the
// partitions that another stream is fetching, until s has waited for reservationTimeout in total.
func (r *Receiver) reservePartitions(s *stream) (indexes []int, isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	records, remainingBytes := r.local.Store.Table(), int64(chunkBytes)
	records.RLock()
	defer records.RUnlock()
	s.pending = slices.DeleteFunc(s.pending, func(partition wire.PartitionDigest) bool {
		state, expectedBytes := &r.states[partition.Index], s.partitionBytes
		if *state == partitionFetched {
			expectedBytes /= comparisonFactor
		}
		switch {
		case len(indexes) > 0 && expectedBytes > remainingBytes:
			return false
		case partition.Digest == records.PartitionDigest(partition.Index):
			return true
		case *state == partitionReserved && s.waitDuration < reservationTimeout:
			return false
		}
		*state = max(*state, partitionReserved)
		indexes = append(indexes, partition.Index)
		remainingBytes -= expectedBytes
		return true
	})
	if len(indexes) == 0 {
		s.waitDuration += reservationPollInterval
	}
	return indexes, len(indexes)+len(s.pending) == 0
}

// releasePartitions ends the reservation of indexes. A failure also ends the other task of s.
func (r *Receiver) releasePartitions(s *stream, indexes []int, failure error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure != nil {
		s.pending = nil
	}
	for _, index := range indexes {
		if failure == nil {
			r.states[index] = partitionFetched
		} else if r.states[index] == partitionReserved {
			r.states[index] = partitionUnfetched
		}
	}
}
