package replication

import (
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

// Under writes, every range of two tables differs, but only in the records that one of them has changed recently. The
// peer therefore splits the digest of a range into one for each recently changed hash and one for the remainder. If the
// local remainder has the same digest, only the differing hashes are listed (R37).
//
// The remainder must be compared, although its records are old. Otherwise:
//  1. A disk is rolled back by an hour, and its node restarts within seconds.
//  2. The node fetches only the records of those seconds, and serves without the writes of that hour.
//
// Which hashes count as recent therefore affects only the cost.

// computeMaxRecentBytes returns the size of recent records from which a listing of the table is cheaper than narrowing.
func computeMaxRecentBytes(tableBytes int64) int64 {
	return max(tableBytes/maxRecentFraction, chunkBytes)
}

// selectRecentRecords selects at least minBytes of the records that were written last, unless that makes too many.
func selectRecentRecords(records *table.Table, minBytes int64) (recent table.RecentGenerations, isSelected bool) {
	recent = records.SelectRecentGenerations(minBytes)
	recent.CellBytes = max(recent.CellBytes, minBytes)
	return recent, recent.CellBytes <= computeMaxRecentBytes(records.Stats().RecordBytes)
}

// appendSplitSummaries answers a request with RecentBytes. It covers the first of the ranges, and further ones until
// the reply has maxSplitHashCount hashes. The reply is empty if too many records are recent.
func appendSplitSummaries(
	payload []byte, source *replica.Replica, request wire.TransferRequest, ranges []byte,
) (_ []byte, reply wire.TransferReply, err error) {
	records, scan := source.Store.Table(), tableScan{source: source}
	recent, isSelected := selectRecentRecords(records, request.RecentBytes)
	if !isSelected {
		return payload, reply, nil
	}
	var summary wire.SplitSummary
	var excluded []uint64
	for hashCount := 0; len(ranges) > 0 && hashCount < maxSplitHashCount; hashCount += max(len(excluded), 1) {
		var hashes register.HashRange
		hashes, excluded, ranges, err = wire.CutRecentRange(ranges, excluded[:0])
		if err != nil {
			return payload, reply, err
		}
		excluded = scan.appendRecentHashes(excluded, hashes, recent)
		slices.Sort(excluded)
		excluded, summary.Hashes = slices.Compact(excluded), summary.Hashes[:0]
		summary.RemainderDigest = records.SummarizeRemainder(hashes, excluded, func(_ int, entry table.HashSummary) {
			summary.Hashes = append(summary.Hashes, wire.HashDigest(entry))
		})
		payload = summary.Append(payload)
	}
	return payload, wire.TransferReply{RecentBytes: recent.CellBytes}, nil
}

// appendRecentHashes is that method of the table, and may yield. It returns no hash rather than over maxSplitHashCount.
func (s *tableScan) appendRecentHashes(
	selected []uint64, hashes register.HashRange, recent table.RecentGenerations,
) []uint64 {
	selected = s.source.Store.Table().AppendRecentHashes(selected, hashes, recent)
	s.visitedBytes += indexScanCostBytes + len(selected)*recentHashCostBytes
	s.yieldIfDue()
	if len(selected) > maxSplitHashCount {
		return selected[:0]
	}
	return selected
}

// narrowRanges returns, in ascending order, the parts of ranges that may differ from the local table. While most
// remainders differ, it counts more records as recent and tries again. It thus finds out how far the local table is
// behind without a clock or a history of either disk.
func (s *stream) narrowRanges(ranges []peerRange) ([]peerRange, error) {
	records := s.local.Store.Table()
	if s.peerRecordBytes-records.Stats().RecordBytes > computeMaxRecentBytes(s.peerRecordBytes) {
		return ranges, nil
	}
	var queue []peerRange
	var parts [][]peerRange
	for _, candidate := range ranges {
		switch local := records.SummarizeRange(candidate.Hashes); {
		case local.Digest == candidate.Digest:
		case local.RecordCount == 0:
			parts = append(parts, []peerRange{candidate})
		default:
			queue = append(queue, candidate)
		}
	}
	probeRangeCount := min(max(len(queue)/probeFraction, minProbeRangeCount), maxProbeRangeCount)
	for excluded, rangeCount := (exclusion{recentBytes: 1}), probeRangeCount; len(queue) > 0; {
		split, err := s.splitRanges(queue[:min(rangeCount, len(queue))], excluded)
		if err != nil {
			return nil, err
		}
		if split.rangeCount == 0 {
			break
		}
		// A store in flight can make a remainder differ once, so its range is split again after the others.
		parts, queue = append(parts, split.differingHashes...), append(queue[split.rangeCount:], split.failed...)
		rangeCount = min(splitGrowthFactor*rangeCount, maxSplitRangeCount)
		if 2*len(split.failed) > split.rangeCount {
			if sumExpectedBytes(queue) <= comparisonFactor*chunkBytes {
				break // One listing covers these ranges.
			}
			excluded, rangeCount = excluded.widen(split.recentBytes), probeRangeCount
		}
	}
	parts = slices.AppendSeq(parts, slices.Chunk(queue, 1))
	slices.SortFunc(parts, func(a, b []peerRange) int { return compareRanges(a[0], b[0]) })
	return slices.Concat(parts...), nil
}

// exclusion selects the hashes that the remainder of a range omits.
type exclusion struct {
	// recentBytes is the least size of the peer's recent records.
	recentBytes int64
	// includesLocal adds as many local ones, which is needed only if the peer has missed stores too.
	includesLocal bool
}

// widen returns the exclusion to try after e, for which the peer has selected selectedBytes.
func (e exclusion) widen(selectedBytes int64) exclusion {
	if e.includesLocal {
		return exclusion{recentBytes: 2 * selectedBytes}
	}
	return exclusion{recentBytes: selectedBytes, includesLocal: true}
}

// splitResult is the comparison of the split summaries of one reply with the local table.
type splitResult struct {
	// rangeCount is the number of summaries, or 0 if too many records are recent or the peer runs release 0.4.0.
	rangeCount int
	// recentBytes is wire.TransferReply.RecentBytes.
	recentBytes int64
	// failed holds the ranges whose remainders differ.
	failed []peerRange
	// differingHashes has one element for each other range that differs.
	differingHashes [][]peerRange
}

// splitRanges compares the first of ranges, and further ones up to the limits of one request and its reply.
func (s *stream) splitRanges(ranges []peerRange, excluded exclusion) (result splitResult, _ error) {
	scan := tableScan{source: s.local}
	request := wire.TransferRequest{IsReplication: true, IsSummary: true, RecentBytes: excluded.recentBytes}
	reply, err := s.peer.Call(request, scan.encodeRecentRanges(ranges, excluded))
	if err != nil || reply.Message.RecentBytes < excluded.recentBytes {
		return result, err
	}
	result.recentBytes = reply.Message.RecentBytes
	var summary wire.SplitSummary
	for payload := reply.Payload; len(payload) > 0; result.rangeCount++ {
		if result.rangeCount == len(ranges) {
			return result, fmt.Errorf("%w: reply has over %d split summaries", wire.ErrMalformed, len(ranges))
		}
		current := ranges[result.rangeCount]
		payload, err = summary.Cut(payload, current.Hashes)
		if err != nil {
			return result, err
		}
		if differing, isRemainderEqual := scan.compareSplitSummary(current.Hashes, summary); !isRemainderEqual {
			result.failed = append(result.failed, current)
		} else if len(differing) > 0 {
			result.differingHashes = append(result.differingHashes, differing)
		}
	}
	return result, nil
}

// encodeRecentRanges returns the request payload for the first of ranges, and for further ones up to the limit.
func (s *tableScan) encodeRecentRanges(ranges []peerRange, excluded exclusion) (payload []byte) {
	recent, isSelected := selectRecentRecords(s.source.Store.Table(), excluded.recentBytes)
	var recentHashes []uint64
	for index, hashCount := 0, 0; index < len(ranges) && hashCount < maxSplitHashCount/2; index++ {
		if excluded.includesLocal && isSelected {
			recentHashes = s.appendRecentHashes(recentHashes[:0], ranges[index].Hashes, recent)
		}
		payload = wire.AppendRecentRange(payload, ranges[index].Hashes, recentHashes)
		hashCount += len(recentHashes)
	}
	return payload
}

// compareSplitSummary returns the hashes of summary that the peer holds with another digest, and whether the other
// hashes of the range have the same digest in both tables.
func (s *tableScan) compareSplitSummary(
	hashes register.HashRange, summary wire.SplitSummary,
) (differing []peerRange, isRemainderEqual bool) {
	excluded := make([]uint64, len(summary.Hashes))
	for index, entry := range summary.Hashes {
		excluded[index] = entry.Hash
	}
	records := s.source.Store.Table()
	remainderDigest := records.SummarizeRemainder(hashes, excluded, func(index int, local table.HashSummary) {
		if remote := summary.Hashes[index]; remote.RecordBytes > 0 && remote.Digest != local.Digest {
			differing = append(differing, newSingleHashRange(remote))
		}
	})
	s.visitedBytes += len(excluded) * recentHashCostBytes
	s.yieldIfDue()
	return differing, remainderDigest == summary.RemainderDigest
}

func newSingleHashRange(entry wire.HashDigest) peerRange {
	hashes := register.HashRange{First: entry.Hash, Last: entry.Hash}
	return peerRange{
		RangeDigest:   wire.RangeDigest{Hashes: hashes, Digest: entry.Digest},
		expectedBytes: int64(max(entry.RecordBytes, minSingleHashBytes)),
	}
}
