package admin

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
)

const (
	// A move has maxCopyTasks chunks in flight, which gives 100 MB/s if reading and storing one takes 10 ms.
	defaultChunkBytes = transfer.MaxChunkBytes
	maxCopyTasks      = 4
	// maxStoreBytes bounds the records of one frame. It exceeds the largest record.
	maxStoreBytes = 2 * register.MaxValueBytes
)

// copier reads the shards of one run from every group of placement and stores them at destination (R11).
type copier struct {
	*mover
	// placement has the owner and the targets of the shards. Their thresholds may rise during the copy.
	placement   *directory.Placement
	destination directory.GroupID
	usesReserve bool

	recordCount, byteCount atomic.Int64
	// failure is the first error of any task. It ends the other tasks.
	failure atomic.Pointer[error]
}

// copyRecords copies the shards of run, which have placement, to run.Destination.
func (m *mover) copyRecords(
	ctx context.Context, placement *directory.Placement, run directory.Move, usesReserve bool,
) error {
	hashes := m.connection.Directory().GetHashRange(run.FirstShard, run.LastShard)
	c := &copier{mover: m, placement: placement, destination: run.Destination, usesReserve: usesReserve}
	err := c.copyConcurrently(ctx, hashes)
	m.result.RecordCount += c.recordCount.Load()
	m.lastRunBytes = c.byteCount.Load()
	m.result.ByteCount += m.lastRunBytes
	return err
}

// copyConcurrently divides hashes among several tasks. Unless the previous run was large, it first tries one chunk.
func (c *copier) copyConcurrently(ctx context.Context, hashes register.HashRange) error {
	if c.lastRunBytes <= defaultChunkBytes {
		lastHash, err := c.copyChunk(ctx, hashes)
		if err != nil || lastHash == hashes.Last {
			return err
		}
		hashes.First = lastHash + 1
	}
	taskCount := maxCopyTasks
	if c.BytesPerSecond != 0 {
		taskCount = 1
	}
	parts := splitHashRange(hashes, taskCount)
	return c.runConcurrently(len(parts), func(index int) error {
		if err := c.copyRange(ctx, parts[index]); err != nil && c.failure.CompareAndSwap(nil, &err) {
			return err
		}
		return nil
	})
}

// splitHashRange divides hashes into at most partCount parts of about equal size.
func splitHashRange(hashes register.HashRange, partCount int) (parts []register.HashRange) {
	width := (hashes.Last - hashes.First) / uint64(partCount)
	for ; hashes.Last-hashes.First > width; hashes.First += width + 1 {
		parts = append(parts, register.HashRange{First: hashes.First, Last: hashes.First + width})
	}
	return append(parts, hashes)
}

// copyRange copies hashes chunk by chunk, unless another task fails.
func (c *copier) copyRange(ctx context.Context, hashes register.HashRange) error {
	for c.failure.Load() == nil {
		lastHash, err := c.copyChunk(ctx, hashes)
		if err != nil || lastHash == hashes.Last {
			return err
		}
		hashes.First = lastHash + 1
	}
	return nil
}

// copyChunk copies the start of hashes under the current thresholds, and again if a reclamation cycle raises them.
//
// The earlier chunks remain valid (R11). Each name is a register of its own, and for a name that has been copied, the
// cycle is the same as one that runs between the last chunk and the change of the owner.
func (c *copier) copyChunk(ctx context.Context, hashes register.HashRange) (lastHash uint64, err error) {
	for {
		current := c.connection.Directory()
		shard := current.GetShard(hashes.First)
		placement := current.GetPlacement(shard)
		if placement.AssignmentFingerprint != c.placement.AssignmentFingerprint ||
			!current.CanReceive(c.destination, shard) {
			return 0, cluster.ErrObsolete
		}
		hashes = current.LimitToRun(hashes)
		lastHash, err = c.copyChunkUnder(ctx, placement, hashes)
		if !errors.Is(err, cluster.ErrObsolete) {
			return lastHash, err
		}
	}
}

// copyChunkUnder reads and stores the start of hashes under placement. It then waits for as long as the rate limit or
// the pacer, and the members' latency require.
func (c *copier) copyChunkUnder(
	ctx context.Context, placement *directory.Placement, hashes register.HashRange,
) (lastHash uint64, err error) {
	store := wire.MoveRequest{Hashes: hashes, Fingerprint: placement.Fingerprint, UsesReserve: c.usesReserve}
	runtime, read := c.config.Runtime, wire.TransferRequest{Hashes: hashes, MaxBytes: c.getChunkBytes()}
	isPaced := c.BytesPerSecond == 0 && !c.isClusterIdle.Load()
	if isPaced {
		read.MaxBytes = min(read.MaxBytes, c.pacer.GetChunkBytes())
	} else if c.BytesPerSecond != 0 { // A chunk only needs the size with which the one task reaches the rate.
		neededBytes := 2 * float64(c.BytesPerSecond) * c.lastChunkDuration.Seconds()
		read.MaxBytes = int(min(float64(read.MaxBytes), max(neededBytes, transfer.MinChunkBytes)))
	}
	startTime, copiedBytes := runtime.Now(), 0
	chunk, err := transfer.ReadChunk(ctx, c.connection, placement, read, c.config.Timeout)
	if err != nil {
		return 0, err
	}
	copied := make([]register.Record, len(chunk.Entries))
	for index, entry := range chunk.Entries {
		copied[index] = entry.Record
	}
	for _, records := range splitIntoFrames(copied) {
		if err := c.storeRecords(ctx, store, records); err != nil {
			return 0, err
		}
		c.byteCount.Add(int64(len(records)))
		copiedBytes += len(records)
	}
	c.recordCount.Add(int64(len(chunk.Entries)))
	c.isClusterIdle.Store(!chunk.HasClients)
	now, resumeTime := runtime.Now(), startTime
	if c.BytesPerSecond != 0 {
		c.lastChunkDuration = now - startTime
		resumeTime += time.Duration(int64(copiedBytes) * int64(time.Second) / c.BytesPerSecond)
	} else if isPaced {
		resumeTime, _ = c.pacer.RecordChunk(transfer.PacedChunk{
			StartTime: startTime, RecordCount: len(chunk.Entries), ExaminedBytes: copiedBytes,
			MinCost: (now - startTime) / maxCopyTasks,
		})
	}
	c.sleepUntil(ctx, max(resumeTime, now+pacing.ComputeBackgroundPause(chunk.StoreDelay)))
	return chunk.LastHash, nil
}

// splitIntoFrames concatenates entries. It returns at least one payload, because even an empty store
// proves that the destination had the placement and was not draining (R11, R12).
func splitIntoFrames(entries []register.Record) (payloads [][]byte) {
	totalBytes := 0
	for _, entry := range entries {
		totalBytes += len(entry)
	}
	records := make([]byte, 0, totalBytes)
	for _, entry := range entries {
		if len(records)+len(entry) > maxStoreBytes {
			payloads, records = append(payloads, records), records[len(records):]
		}
		records = append(records, entry...)
	}
	return append(payloads, records)
}

func (c *copier) storeRecords(ctx context.Context, request wire.MoveRequest, records []byte) error {
	checkFailures := func(failures error) error {
		if !errors.Is(failures, wire.StatusNoSpace) || c.destination == c.placement.Owner.Group {
			return nil // The limits do not apply to an owner, so they do not show that its other members will refuse.
		}
		chunk := storage.Footprint{RecordBytes: int64(len(records)), MemoryBytes: int64(len(records))}
		return c.checkSpace(ctx, c.destination, spaceRequirement{chunk, c.usesReserve})
	}
	err := transfer.StoreChunk(ctx, c.connection, c.destination, request, records, c.config.Timeout, checkFailures)
	if errors.Is(err, wire.StatusNoSpace) {
		return newNoSpaceError(c.destination, 0)
	}
	return err
}
