package replication

import (
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
)

// Sampler looks for missed stores while tables differ anyway, because stores are in flight. Successive samples cover
// the whole table. The zero value starts at the first hash.
type Sampler struct{ nextHash uint64 }

// MergeSample compares the next part of the table of peer with local, and merges the records that local has missed.
// isBehind reports that these are so many that local should merge the whole table.
func (m *Sampler) MergeSample(local *replica.Replica, peer Peer) (isBehind bool, err error) {
	s, err := openStream(local, peer)
	if err != nil || len(s.pending) == 0 {
		return false, err
	}
	ranges := m.selectRanges(s.pending)
	newer, _, err := s.fetchChunk(getHashRange(ranges), nil, ranges)
	if err != nil || len(newer) == 0 {
		return false, err
	}
	// The stores that were in flight arrive during this delay, so a healthy member commits nothing here.
	platform.Sleep(local.Runtime, storeDeliveryTimeout)
	missed := s.keepNewerRecords(newer)
	return int64(len(missed))*maxMissedFraction > sumExpectedBytes(ranges), s.commitRecords(missed)
}

// selectRanges returns the ranges of the next sample, of which there is at least one.
func (m *Sampler) selectRanges(summary []peerRange) (ranges []peerRange) {
	if m.nextHash > summary[len(summary)-1].Hashes.Last {
		m.nextHash = 0
	}
	remainingBytes := min(max(sumExpectedBytes(summary)/samplesPerTable, minSampleBytes), comparisonFactor*chunkBytes)
	for _, candidate := range summary {
		if candidate.Hashes.Last >= m.nextHash && remainingBytes > 0 {
			ranges = append(ranges, candidate)
			remainingBytes -= candidate.expectedBytes
			m.nextHash = candidate.Hashes.Last + 1
		}
	}
	return ranges
}
