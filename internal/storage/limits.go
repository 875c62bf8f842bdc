package storage

import (
	"cmp"
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// Shares of the disk limit. The space above stallPercent holds the active, prepared and recyclable segments and the
// copies of one compaction pass. Between compactionPercent and stallPercent, compaction at compactionSpeedFactor can
// copy all live data.
const (
	liveDataPercent   = 45
	compactionPercent = 60
	stallPercent      = 75
	// minSegmentCount is the least number of segments that fit in the disk limit.
	minSegmentCount = 64
)

const (
	// softLimitPercent is the share of a hard limit at which IsNearLimit is set. The remainder is reserved for
	// write-backs, repair and writes that coordinators have already admitted.
	softLimitPercent = 90
	// spaceAmplificationPercent is the size of the full segments, relative to the live data, at which compaction starts.
	spaceAmplificationPercent = 250
	// The live data fills targetLiveSegmentCount segments, and at most maxLiveSegmentCount whatever MaxSegmentBytes is.
	// The latter keeps the segment count far below the range of table.Generation.
	targetLiveSegmentCount = 4
	maxLiveSegmentCount    = 256
	unlimitedBytes         = 1 << 53
)

// usage holds the inputs of the space limits and the values derived from them.
type usage struct {
	table           table.Stats
	diskBytes       int64
	volumeFreeBytes int64

	memoryLimitBytes int64
	// diskLimitBytes is the lower of MaxDiskBytes and the size that the volume allows.
	diskLimitBytes int64
	// segmentBytes is the size of the next new segment.
	segmentBytes int64
}

func (u *usage) liveDataLimitBytes() int64 { return u.diskLimitBytes * liveDataPercent / 100 }

func (u *usage) stallThresholdBytes() int64 { return u.diskLimitBytes * stallPercent / 100 }

func (u *usage) compactionThresholdBytes() int64 {
	return min(u.table.RecordBytes*spaceAmplificationPercent, u.diskLimitBytes*compactionPercent) / 100
}

func (u *usage) batchLimitBytes() int { return int(min(u.segmentBytes, maxBatchBytes)) }

// IsNearLimit reports whether the table or its records have reached softLimitPercent of the memory or disk limit.
func (s *Store) IsNearLimit() bool { return s.isNearLimit.Load() }

// refreshUsage recomputes usage and IsNearLimit from the table. The caller holds mutex.
func (s *Store) refreshUsage() {
	u, options := &s.usage, &s.options
	u.table = s.table.Stats()
	u.memoryLimitBytes = min(cmp.Or(options.MaxMemoryBytes, unlimitedBytes), unlimitedBytes)
	u.diskLimitBytes = min(cmp.Or(options.MaxDiskBytes, unlimitedBytes), u.diskBytes+min(u.volumeFreeBytes, unlimitedBytes))

	liveBytes := u.table.RecordBytes
	size := max(liveBytes/targetLiveSegmentCount, options.MinSegmentBytes)
	size = min(size, options.MaxSegmentBytes, u.diskLimitBytes/minSegmentCount)
	u.segmentBytes = vfs.RoundUpToBlock(max(size, liveBytes/maxLiveSegmentCount, smallestSegmentBytes))

	isNearLimit := 100*u.table.MemoryBytes >= softLimitPercent*u.memoryLimitBytes ||
		100*liveBytes >= softLimitPercent*u.liveDataLimitBytes()
	if isNearLimit != s.isNearLimit.Load() {
		s.isNearLimit.Store(isNearLimit)
		s.maintainer.signal.Notify()
	}
}

// admitGrowth returns an upper bound on the bytes that records add, or ErrNoSpace if they exceed a hard limit. System
// records and tombstones are always admitted. The caller holds mutex.
func (s *Store) admitGrowth(records []byte) (growthBytes int64, err error) {
	if int64(len(records)) <= s.computeAvailableBytes() {
		return int64(len(records)), nil
	}
	s.refreshUsage()
	s.table.VisitChanges(records, func(stored, record register.Record) bool {
		if !record.IsSystem() && (stored != nil || !record.IsTombstone()) {
			growthBytes += int64(len(record) - len(stored))
		}
		return true
	})
	if u := &s.usage; growthBytes > max(s.computeAvailableBytes(), 0) {
		return 0, fmt.Errorf("%w: commit adds %d bytes; the table uses %d of %d bytes of memory, and its records %d of %d bytes of disk",
			register.ErrNoSpace, growthBytes, u.table.MemoryBytes, u.memoryLimitBytes, u.table.RecordBytes, u.liveDataLimitBytes())
	}
	return max(growthBytes, 0), nil
}

// computeAvailableBytes returns the growth that the hard limits allow after the queued requests. The caller holds mutex.
func (s *Store) computeAvailableBytes() int64 {
	u := &s.usage
	return min(u.memoryLimitBytes-u.table.MemoryBytes, u.liveDataLimitBytes()-u.table.RecordBytes) - s.queue.growthBytes
}
