package replication

import (
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
)

// Sampler looks for missed stores while tables differ anyway, because stores are in flight. Successive samples cover
// the whole table. The zero value starts at the first partition.
type Sampler struct{ nextIndex int }

// MergeSample compares the next part of the table of peer with local, and merges the records that local has missed.
// isBehind reports that these are so many that local should merge the whole table.
func (m *Sampler) MergeSample(local *replica.Replica, peer Peer) (isBehind bool, err error) {
	s, err := openStream(local, peer)
	if err != nil || len(s.pending) == 0 {
		return false, err
	}
	indexes := m.selectPartitions(s)
	newer, _, err := s.fetchChunk(getHashRange(indexes), indexes)
	if err != nil || len(newer) == 0 {
		return false, err
	}
	// The stores that were in flight arrive during this delay, so a healthy member commits nothing here.
	platform.Sleep(local.Runtime, storeDeliveryTimeout)
	missed := s.keepNewerRecords(newer)
	return int64(len(missed))*maxMissedFraction > int64(len(indexes))*s.partitionBytes, s.commitRecords(missed)
}

// selectPartitions returns the indexes of the next sample, of which there is at least one.
func (m *Sampler) selectPartitions(s *stream) (indexes []int) {
	if m.nextIndex > s.pending[len(s.pending)-1].Index {
		m.nextIndex = 0
	}
	tableBytes := int64(len(s.pending)) * s.partitionBytes
	sampleBytes := min(max(tableBytes/samplesPerTable, minSampleBytes), comparisonFactor*chunkBytes)
	for _, partition := range s.pending {
		if partition.Index >= m.nextIndex && int64(len(indexes))*s.partitionBytes < sampleBytes {
			indexes = append(indexes, partition.Index)
			m.nextIndex = partition.Index + 1
		}
	}
	return indexes
}
