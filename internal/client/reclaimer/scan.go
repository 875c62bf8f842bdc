package reclaimer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// An urgent scan has urgentChunkBytes, or about 1,400 tombstones, for each urgentChunkCost. Slow networks and disks
	// therefore leave it at least 16 MB/s, until a step takes maxConcurrentChunks times that cost.
	urgentChunkBytes    = 64 << 10
	urgentChunkCost     = 4 * time.Millisecond
	maxConcurrentChunks = 16
	// Listing tombstonesPerValue tombstones costs as much as marking a value.
	tombstonesPerValue = 4
	// finalizedBatchLength tombstones are about three chunks.
	finalizedBatchLength = wire.MaxBatchEntries
)

// scanStep describes the previous call of ReadChunk.
type scanStep struct {
	// hashesPerByte is the number of hashes that one byte of records covered.
	hashesPerByte float64
	// chunkCount is the number of concurrent chunks that use the budget.
	chunkCount int
}

// rangeResult is the result of readRange.
type rangeResult struct {
	records  []register.Record
	lastHash uint64
	// chunkCount is scanStep.chunkCount at the latency of the last chunk.
	chunkCount int
	err        error
}

// ReadChunk implements reclamation.Cluster. It concurrently reads some consecutive ranges of about one chunk each, and
// the chunk that follows them. Their number follows the latency, so that the scan can use its budget.
func (r *reclaimer) ReadChunk(
	hashes register.HashRange, includesValues bool,
) (records []register.Record, lastHash uint64, err error) {
	runtime, chunkBytes := r.Pool.Runtime, urgentChunkBytes
	if !r.IsUrgent {
		chunkBytes = r.pacer.GetChunkBytes()
	}
	request := wire.TransferRequest{OmitValues: true, OnlyTombstones: !includesValues, MaxBytes: 2 * chunkBytes}
	width := uint64(min(r.lastStep.hashesPerByte*float64(chunkBytes), math.MaxInt64))
	firstShard := r.Directory().GetShard(hashes.First)
	results, chunkCount := platform.NewInbox[rangeResult](runtime), 1
	for ; chunkCount < r.lastStep.chunkCount && width > 0 && width < hashes.Last-hashes.First; chunkCount++ {
		prefix := request
		prefix.Hashes = register.HashRange{First: hashes.First, Last: hashes.First + width - 1}
		runtime.Go(func() { results.Put(r.readRange(prefix, prefix.Hashes.Last)) })
		hashes.First += width
	}
	request.Hashes, request.MaxBytes = hashes, chunkBytes
	total := r.readRange(request, hashes.First)
	for pendingCount := chunkCount - 1; pendingCount > 0; {
		for _, result := range results.Take(platform.NoTimeout) {
			total.records, total.err = append(total.records, result.records...), cmp.Or(total.err, result.err)
			pendingCount--
		}
	}
	if total.err != nil {
		return nil, 0, total.err
	}
	r.lastStep = scanStep{float64(total.lastHash-hashes.First) / float64(chunkBytes), total.chunkCount}
	if r.OnScan != nil {
		r.OnScan(r.Directory().GetShard(total.lastHash) - firstShard)
	}
	return total.records, total.lastHash, nil
}

// weighEntries returns the number of values that cost as much as entries.
func weighEntries(entries []transfer.Entry) int {
	weight := 0
	for _, entry := range entries {
		if weight++; !entry.Record.IsTombstone() {
			weight += tombstonesPerValue - 1
		}
	}
	return weight / tombstonesPerValue
}

// waitAfterChunk pays for a chunk, and returns scanStep.chunkCount.
func (r *reclaimer) waitAfterChunk(chunk transfer.PacedChunk) (chunkCount int) {
	now := r.Pool.Runtime.Now()
	duration, resumeTime, cost := now-chunk.StartTime, now+chunk.Pause, urgentChunkCost
	if r.IsUrgent {
		duration += chunk.Pause
	} else {
		resumeTime, cost = r.pacer.RecordChunk(chunk)
	}
	platform.Sleep(r.Pool.Runtime, max(resumeTime-now, 0))
	return min(1+int(duration/cost), maxConcurrentChunks)
}

// FinalizeTombstones implements reclamation.Cluster. It writes at most finalizedBatchLength tombstones at a time.
func (r *reclaimer) FinalizeTombstones(provisional []register.Record) (records []register.Record, _ error) {
	for batch := range slices.Chunk(provisional, finalizedBatchLength) {
		entries, err := r.coordinator.FinalizeTombstones(r.ctx, batch)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			records = append(records, entry.Record)
		}
	}
	return records, nil
}

// readRange reads chunks from the start of request.Hashes until they cover requiredHash. It waits after each, because
// a range can hold a whole hash tag.
func (r *reclaimer) readRange(request wire.TransferRequest, requiredHash uint64) (result rangeResult) {
	for {
		paced := transfer.PacedChunk{StartTime: r.Pool.Runtime.Now(), ExaminedBytes: request.MaxBytes}
		chunk, err := r.coordinator.ReadChunk(r.ctx, request)
		if err != nil {
			return rangeResult{err: err}
		}
		for _, entry := range chunk.Entries {
			result.records = append(result.records, entry.Record)
		}
		if chunk.LastHash == request.Hashes.Last { // A concurrent range is expected to have half of MaxBytes.
			paced.ExaminedBytes /= 2
		}
		paced.RecordCount, paced.Pause = weighEntries(chunk.Entries), pacing.ComputeBackgroundPause(chunk.StoreDelay)
		result.chunkCount = r.waitAfterChunk(paced)
		result.lastHash, request.Hashes.First = chunk.LastHash, chunk.LastHash+1
		if chunk.LastHash >= requiredHash {
			return result
		}
	}
}
