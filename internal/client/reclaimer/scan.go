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
	// chunkCount is the number of chunks whose cost equals the duration of the step.
	chunkCount int
}

// rangeResult is the result of readRange.
type rangeResult struct {
	records  []register.Record
	lastHash uint64
	// pause follows from the latency of clients' stores.
	pause time.Duration
	err   error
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
	startTime, firstShard := runtime.Now(), r.Directory().GetShard(hashes.First)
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
	r.lastStep.hashesPerByte = float64(total.lastHash-hashes.First) / float64(chunkBytes)
	r.finishStep(transfer.PacedChunk{
		StartTime: startTime, RecordCount: weighRecords(total.records), ExaminedBytes: chunkCount * chunkBytes,
		Pause: total.pause,
	}, chunkCount)
	if r.OnScan != nil {
		r.OnScan(r.Directory().GetShard(total.lastHash) - firstShard)
	}
	return total.records, total.lastHash, nil
}

// weighRecords returns the number of values that cost as much as records.
func weighRecords(records []register.Record) int {
	weight := 0
	for _, record := range records {
		if weight++; !record.IsTombstone() {
			weight += tombstonesPerValue - 1
		}
	}
	return weight / tombstonesPerValue
}

// finishStep waits after a step of chunkCount chunks, and sets the number of chunks of the next.
func (r *reclaimer) finishStep(step transfer.PacedChunk, chunkCount int) {
	runtime := r.Pool.Runtime
	now := runtime.Now()
	duration, resumeTime, chunkCost := now-step.StartTime, now+step.Pause, urgentChunkCost
	if r.IsUrgent {
		duration += step.Pause
	} else {
		step.RecordCount, step.ExaminedBytes = step.RecordCount/chunkCount, step.ExaminedBytes/chunkCount
		for range chunkCount {
			resumeTime, chunkCost = r.pacer.RecordChunk(step)
		}
	}
	r.lastStep.chunkCount = min(1+int(duration/chunkCost), maxConcurrentChunks)
	platform.Sleep(runtime, max(resumeTime-now, 0))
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

// readRange reads chunks from the start of request.Hashes until they cover requiredHash.
func (r *reclaimer) readRange(request wire.TransferRequest, requiredHash uint64) (result rangeResult) {
	for {
		chunk, err := r.coordinator.ReadChunk(r.ctx, request)
		if err != nil {
			return rangeResult{err: err}
		}
		for _, entry := range chunk.Entries {
			result.records = append(result.records, entry.Record)
		}
		result.pause = pacing.ComputeBackgroundPause(chunk.StoreDelay)
		result.lastHash, request.Hashes.First = chunk.LastHash, chunk.LastHash+1
		if chunk.LastHash >= requiredHash {
			return result
		}
	}
}
