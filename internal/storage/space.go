package storage

import (
	"cmp"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// enlargementMarginPercent of the records covers the enlargements in progress, which have no reservation. That suffices
// while up to a quarter of all values are being overwritten at once.
const enlargementMarginPercent = 4

// usage holds the inputs of the space limits and the values derived from them.
type usage struct {
	table     table.Stats
	diskBytes int64
	// volumeFreeBytes is the node's share of the free space.
	volumeFreeBytes int64
	// volumeUsedBytes is the space of all programs, this node included.
	volumeUsedBytes int64
	// isVolumeFull is set from a failure to create a segment file until the next poll of the volume.
	isVolumeFull bool
	// firstFullTime is the time of the first such failure since a file was last created, or 0.
	firstFullTime                                           time.Duration
	smallestFileBytes, largestFileBytes, largestRecordBytes int64
	// pendingRecordBytes is the size of the record for which the files are being enlarged, or 0.
	pendingRecordBytes int64
	enlargementBackoff enlargementBackoff
	// writtenBytes is the part of diskBytes that is in use once the current batch has been written.
	writtenBytes int64
	// pendingGapBytes bounds the compacted segments that the durable manifest still lists after an older one. A start
	// may be unable to free them first, so the reserve of compaction must not depend on them.
	pendingGapBytes int64
	// droppedBytes is the result of table.CountDroppedBytes.
	droppedBytes int64
	// loggedBytes is an upper bound on the records that only the host log holds. isAttached is set if more may follow.
	loggedBytes int64
	isAttached  bool

	maxDiskBytes     int64
	memoryLimitBytes int64
	// diskLimitBytes is the lower of MaxDiskBytes and volumeBytes.
	diskLimitBytes int64
	// segmentBytes is the size of the next new segment.
	segmentBytes int64
}

// volumeBytes returns the size that the volume allows the segment files.
func (u *usage) volumeBytes() int64 { return u.diskBytes + min(u.volumeFreeBytes, unlimitedBytes) }

// computeLimitUsage returns the higher of the used shares of the soft memory limit and of the soft disk limit.
func (u *usage) computeLimitUsage() float64 {
	memoryShare := float64(u.table.MemoryBytes) / float64(max(u.memoryLimitBytes, 1))
	diskShare := float64(u.table.RecordBytes) / float64(max(u.diskLimitBytes*liveDataPercent/100, 1))
	return max(memoryShare, diskShare) * 100 / softLimitPercent
}

// recordCapacityBytes returns the size of the records up to which compaction makes progress on the volume. A segment
// loses one block to its header, and about one to padding.
func (u *usage) recordCapacityBytes() int64 {
	segmentCount := u.volumeBytes()/u.segmentBytes - spareSegmentCount
	return max(segmentCount*(u.segmentBytes-2*vfs.BlockBytes)*capacityPercent, u.volumeBytes()*liveDataPercent) / 100
}

// diskBudgetBytes returns the size within which compaction keeps the files. If the records exceed their share of the
// limit, the budget grows with them as far as the volume allows, so that a write costs no more than at the limit.
func (u *usage) diskBudgetBytes() int64 {
	return min(max(u.diskLimitBytes, u.table.RecordBytes*100/liveDataPercent), u.volumeBytes())
}

// computeThreshold returns percent of the budget. If the records exceed liveDataPercent, the threshold rises, and
// divides the remaining space in the same proportion. It falls while segments from before a lower limit exist, because
// one of them may be active while another is copied.
func (u *usage) computeThreshold(percent int64) int64 {
	budgetBytes := u.diskBudgetBytes()
	liveBytes := max(u.table.RecordBytes, budgetBytes*liveDataPercent/100)
	excessBytes := 2 * max(0, u.largestFileBytes-2*u.segmentBytes)
	return liveBytes + (budgetBytes-liveBytes)*(percent-liveDataPercent)/(100-liveDataPercent) - excessBytes
}

// isOversized reports whether a segment of fileBytes is much larger than a new one, and the volume can replace it.
func (u *usage) isOversized(fileBytes int64) bool {
	return fileBytes > oversizeFactor*u.computeNewFileBytes() &&
		u.volumeFreeBytes >= 2*u.table.RecordBytes+spareSegmentCount*u.computeNewFileBytes()+reserveFileBytes
}

func (u *usage) amplifiedBytes() int64 { return u.table.RecordBytes * spaceAmplificationPercent / 100 }

func (u *usage) compactionThresholdBytes() int64 {
	return min(u.amplifiedBytes(), u.computeThreshold(compactionPercent))
}

// IsNearLimit reports whether the table or its records have reached softLimitPercent of the memory or disk limit.
// Coordinators and moves then refuse growth. The store does not, because a member has to accept whatever a quorum of
// its group may hold: otherwise write-backs, overwrites and recovery would fail.
func (s *Store) IsNearLimit() bool { return s.isNearLimit.Load() }

func (s *Store) getUsage() usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usage
}

// refreshUsage recomputes usage and IsNearLimit from the table. The caller holds mutex.
func (s *Store) refreshUsage() {
	u, options := &s.usage, &s.options
	previousBytes := u.table.RecordBytes
	u.table, u.droppedBytes = s.table.Stats(), s.table.CountDroppedBytes()
	s.reservedBytes = max(0, s.reservedBytes-max(0, u.table.RecordBytes-previousBytes))
	s.refreshLoggedBytes()
	u.memoryLimitBytes = normalizeLimit(options.MaxMemoryBytes)
	u.memoryLimitBytes = min(u.memoryLimitBytes, s.computeMemoryCapacity())
	u.maxDiskBytes = normalizeLimit(options.MaxDiskBytes)
	u.diskLimitBytes = min(u.maxDiskBytes, u.volumeBytes())

	liveBytes := u.table.RecordBytes
	size := max(liveBytes/targetLiveSegmentCount, options.MinSegmentBytes)
	size = min(size, options.MaxSegmentBytes, u.diskBudgetBytes()/minSegmentCount)
	u.segmentBytes = vfs.RoundUpToBlock(max(size, liveBytes/maxLiveSegmentCount, smallestSegmentBytes))

	isNearLimit := u.computeLimitUsage() >= 1
	if isNearLimit != s.isNearLimit.Load() {
		s.isNearLimit.Store(isNearLimit)
		s.maintainer.signal.Notify()
	}
}

func normalizeLimit(limitBytes int64) int64 {
	return min(cmp.Or(limitBytes, unlimitedBytes), unlimitedBytes)
}

func (s *Store) computeMemoryCapacity() int64 {
	return normalizeLimit(s.options.PhysicalMemoryBytes) * capacityPercent / 100
}

// ReserveGrowth reports whether the volume and the physical memory can hold growthBytes besides the earlier
// reservations. A node calls it for the query of writes, which coordinators can still refuse as not applied. If each
// member instead refused other stores of a burst, their union would fit on none of them.
func (s *Store) ReserveGrowth(growthBytes int64) bool { return s.ReserveWrites(growthBytes, 0) }

// ReserveWrites is ReserveGrowth for writes that replace records of up to largestReplacedBytes. The files have to hold
// such a record with all of the growth.
func (s *Store) ReserveWrites(growthBytes, largestReplacedBytes int64) bool {
	now := s.runtime.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if halvingCount := (now - s.reservationTime) / reservationHalfLife; halvingCount > 0 {
		s.reservedBytes >>= halvingCount
		s.reservationTime = now
	}
	// One write needs no margin for its copies, because the margin is for the writes that only other members reserve.
	pendingBytes := s.reservedBytes*100/reservablePercent + s.queue.growthBytes + growthBytes
	share := s.computeVolumeShare()
	isGranted := s.reservedBytes+growthBytes <= s.computeReservableBytes(&share)*reservablePercent/100 &&
		pendingBytes <= s.usage.computeCopyableBytes() && share.canHoldRecord(largestReplacedBytes+growthBytes, now)
	if isGranted {
		s.reservedBytes += growthBytes
	}
	return isGranted
}

// CanEnlargeValues reports whether the volume and the physical memory have ample room for growthBytes, in records of up
// to largestRecordBytes. It ignores the reservations, which in a full group are mostly those of refused writes.
func (s *Store) CanEnlargeValues(growthBytes, largestRecordBytes int64) bool {
	now := s.runtime.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	share := s.computeVolumeShare()
	freeBytes := min(s.computeReservableBytes(&share), s.usage.computeCopyableBytes()-s.queue.growthBytes)
	marginBytes := s.usage.table.RecordBytes * enlargementMarginPercent / 100
	return growthBytes+marginBytes <= freeBytes && share.canHoldRecord(largestRecordBytes, now)
}

// CanHold reports whether the volume and the physical memory could hold recordBytes in place of the current records.
func (s *Store) CanHold(recordBytes int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	u := &s.usage
	memoryPerRecordByte := float64(u.table.MemoryBytes) / float64(max(u.table.RecordBytes, 1))
	return recordBytes <= u.recordCapacityBytes() &&
		float64(recordBytes)*memoryPerRecordByte <= float64(s.computeMemoryCapacity())
}

// admitGrowth returns an upper bound on the bytes that records add, or ErrNoSpace if the volume or the physical memory
// cannot hold them. System records and tombstones are always admitted. The caller holds mutex.
func (s *Store) admitGrowth(records []byte) (growthBytes int64, err error) {
	if int64(len(records)) <= s.computeAvailableBytes() {
		return int64(len(records)), nil
	}
	s.refreshUsage()
	s.table.VisitChanges(records, func(stored, record register.Record) bool {
		if !record.IsSystem() && (stored != nil || !record.IsTombstone()) {
			growthBytes += measureWithoutMark(record) - measureWithoutMark(stored)
		}
		return true
	})
	if u := &s.usage; growthBytes > max(s.computeAvailableBytes(), 0) {
		resource, usedBytes, totalBytes := "volume", u.table.RecordBytes, u.volumeBytes()
		if u.table.MemoryBytes+s.queue.growthBytes+growthBytes > s.computeMemoryCapacity() {
			resource, usedBytes, totalBytes = "memory", u.table.MemoryBytes, s.options.PhysicalMemoryBytes
		}
		s.lastRefusalTime = s.runtime.Now()
		s.lastRefusal = fmt.Errorf("%w: the node's %s of %d bytes is too small for %d bytes of records and %d more",
			register.ErrNoSpace, resource, totalBytes, usedBytes, s.queue.growthBytes+growthBytes)
		return 0, s.lastRefusal
	}
	return max(growthBytes, 0), nil
}

// measureWithoutMark returns the size of record, which may be nil. Marks do not count, because a full node needs them
// to reclaim its tombstones.
func measureWithoutMark(record register.Record) int64 {
	if record == nil {
		return 0
	}
	if record.IsMarked() {
		return int64(len(record) - register.MarkBytes)
	}
	return int64(len(record))
}

// computeAvailableBytes returns the growth that the volume and the physical memory allow after the queued requests.
// The caller holds mutex.
func (s *Store) computeAvailableBytes() int64 {
	memoryBytes := s.computeMemoryCapacity() - s.usage.table.MemoryBytes
	volumeBytes := s.usage.recordCapacityBytes() - s.usage.table.RecordBytes
	return min(memoryBytes, volumeBytes) - s.queue.growthBytes
}

// computeReservableBytes is computeAvailableBytes within share. The caller holds mutex.
func (s *Store) computeReservableBytes(share *usage) int64 {
	volumeBytes := share.recordCapacityBytes() - share.table.RecordBytes - s.queue.growthBytes
	return min(s.computeAvailableBytes(), volumeBytes)
}

// computeVolumeShare returns the usage for reservations, which allocate nothing. Whatever else occupies the volume may
// be other nodes that reserve for the same writes, so the node counts on the free space only in proportion to its
// files. The caller holds mutex.
func (s *Store) computeVolumeShare() usage {
	share := s.usage
	maxSharerCount := max(maxAssumedSharerCount, int64(s.options.CountHostNodes()))
	sharerCount := min(share.volumeUsedBytes/max(share.diskBytes, 1), maxSharerCount)
	share.volumeFreeBytes /= max(sharerCount/int64(max(s.options.NodesPerDisk, 1)), 1)
	return share
}
