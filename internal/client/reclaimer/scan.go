package reclaimer

import (
	"cmp"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// chunkBytes is about 1,400 tombstones. Listing or merging them delays a node's requests by less than 1 ms.
	chunkBytes = 64 << 10
	// A scan reads one more chunk at a time for each chunkInterval that its last step took. Slow networks and disks
	// therefore leave it at least 16 MB/s, until a step takes maxConcurrentChunks times chunkInterval.
	chunkInterval       = 4 * time.Millisecond
	maxConcurrentChunks = 16
	// finalizedBatchLength tombstones are about three chunks.
	finalizedBatchLength = wire.MaxBatchEntries
)

// scanStep describes the previous call of ReadChunk.
type scanStep struct {
	// hashesPerChunk is the number of hashes that about chunkBytes of records covered.
	hashesPerChunk uint64
	duration       time.Duration
}

// rangeResult is the result of readRange.
type rangeResult struct {
	records  []register.Record
	lastHash uint64
	err      error
}

// ReadChunk implements reclamation.Cluster. It concurrently reads some consecutive ranges of about one chunk each, and
// the chunk that follows them.
func (r *reclaimer) ReadChunk(hashes register.HashRange) (records []register.Record, lastHash uint64, err error) {
	runtime, width := r.Pool.Runtime, r.lastStep.hashesPerChunk
	startTime, firstShard := runtime.Now(), r.Directory().GetShard(hashes.First)
	results, pendingCount := platform.NewInbox[rangeResult](runtime), 0
	maxPendingCount := min(int(r.lastStep.duration/chunkInterval), maxConcurrentChunks-1)
	for ; pendingCount < maxPendingCount && width > 0 && width < hashes.Last-hashes.First; pendingCount++ {
		prefix := register.HashRange{First: hashes.First, Last: hashes.First + width - 1}
		runtime.Go(func() { results.Put(r.readRange(prefix, prefix.Last, 2*chunkBytes)) })
		hashes.First += width
	}
	total := r.readRange(hashes, hashes.First, chunkBytes)
	for pendingCount > 0 {
		for _, result := range results.Take(platform.NoTimeout) {
			total.records, total.err = append(total.records, result.records...), cmp.Or(total.err, result.err)
			pendingCount--
		}
	}
	if total.err != nil {
		return nil, 0, total.err
	}
	r.lastStep = scanStep{hashesPerChunk: total.lastHash - hashes.First, duration: runtime.Now() - startTime}
	if r.OnScan != nil {
		r.OnScan(r.Directory().GetShard(total.lastHash) - firstShard)
	}
	return total.records, total.lastHash, nil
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

// readRange reads chunks of maxBytes from the start of hashes until they cover requiredHash.
func (r *reclaimer) readRange(hashes register.HashRange, requiredHash uint64, maxBytes int) (result rangeResult) {
	request := wire.TransferRequest{Hashes: hashes, OmitValues: true, MaxBytes: maxBytes}
	for {
		chunk, err := r.coordinator.ReadChunk(r.ctx, request)
		if err != nil {
			return rangeResult{err: err}
		}
		for _, entry := range chunk.Entries {
			result.records = append(result.records, entry.Record)
		}
		platform.Sleep(r.Pool.Runtime, pacing.ComputeBackgroundPause(chunk.StoreDelay))
		result.lastHash, request.Hashes.First = chunk.LastHash, chunk.LastHash+1
		if chunk.LastHash >= requiredHash {
			return result
		}
	}
}
