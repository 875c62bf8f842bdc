package storage

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/hostlog"
)

// Other programs and nodes can take the free space of the volume at any time, so a store relies only on the files that
// it has allocated. This file determines how large they have to be.

// isSpaceScarce reports whether the store allocates spare files. It also does so while a record is so large that the
// prepared segments may not hold the copies of another.
func (u *usage) isSpaceScarce() bool {
	hasLargeRecord := u.largestRecordBytes > max(u.segmentBytes, defaultMinSegmentBytes)/maxUnusedFraction
	return u.isVolumeFull || hasLargeRecord ||
		u.diskLimitBytes < scarceDiskBytes+scarceLiveFactor*u.table.RecordBytes
}

// isVolumeNearlyFull reports whether the store cannot rely on replacing a file that it removes.
func (u *usage) isVolumeNearlyFull() bool {
	return u.isVolumeFull || u.volumeFreeBytes < spareSegmentCount*u.largestFileBytes+reserveFileBytes
}

// computeMinFileBytes returns the size of a file that holds the largest record without being extended.
func (u *usage) computeMinFileBytes() int64 { return computeFileBytes(u.largestRecordBytes) }

func (u *usage) computeNewFileBytes() int64 {
	return max(u.segmentBytes, u.computeMinFileBytes(), computeFileBytes(u.pendingRecordBytes))
}

// computePassBytes returns an upper bound on the live records of one segment.
func (u *usage) computePassBytes() int64 {
	return min(u.largestFileBytes, u.table.RecordBytes+u.segmentBytes)
}

// computeCompactionReserveBytes returns the unused space that requests leave to compaction. It holds the copies of one
// segment, a quarter more for their padding, and the ends of two files that are too short for the next record.
func (u *usage) computeCompactionReserveBytes() int64 {
	return u.computePassBytes()*5/4 + 2*min(u.largestRecordBytes, u.computePassBytes())
}

// computeWastePercent returns the share of the records that copies lose, at half of a record for each file. Requests
// lose less, because they can extend a file.
func (u *usage) computeWastePercent() int64 {
	return 50 * min(u.largestRecordBytes, u.computeNewFileBytes()) / u.computeNewFileBytes()
}

// canCopyRecords reports whether the files can hold the copies of the records, and of growthBytes more.
func (u *usage) canCopyRecords(growthBytes int) bool {
	copyBytes := (u.table.RecordBytes + int64(growthBytes)) * (100 + u.computeWastePercent()) / 100
	// However large the records are, their copies fill at least half of the files.
	return min(copyBytes+u.computeCompactionReserveBytes(), 2*(u.table.RecordBytes+int64(growthBytes))) <= u.diskBytes
}

// computeCopyableBytes returns the growth up to which canCopyRecords holds once the files have filled the volume, which
// leaves up to one file unused.
func (u *usage) computeCopyableBytes() int64 {
	usableBytes := u.volumeBytes() - u.computeNewFileBytes() - u.computeCompactionReserveBytes()
	return usableBytes*100/(100+u.computeWastePercent()) - u.table.RecordBytes
}

// hasFilesFor reports whether a record of recordBytes needs no enlargement of the files.
func (u *usage) hasFilesFor(recordBytes int64) bool {
	return recordBytes <= u.largestRecordBytes || computeFileBytes(recordBytes) <= u.smallestFileBytes
}

// canStartEnlargement reports whether the volume can extend the active and the prepared files for recordBytes. The
// space that it frees by compaction counts too, once one file fits. Copies fill at least half of their files.
func (u *usage) canStartEnlargement(recordBytes int64) bool {
	spareBytes := max(u.diskBytes-2*u.table.RecordBytes-u.computeCompactionReserveBytes(), 0)
	return u.volumeFreeBytes >= computeFileBytes(recordBytes)+reserveFileBytes &&
		u.volumeFreeBytes+spareBytes >= (1+preparedSegmentCount)*computeFileBytes(recordBytes)+reserveFileBytes
}

// hasVolumeFor reports whether compaction has its reserve on the volume once the store holds a further record of
// recordBytes, in files of that size. The result does not depend on the part of the volume that the files occupy, so
// only other programs change it during an enlargement.
func (u *usage) hasVolumeFor(recordBytes int64) bool {
	enlarged := *u
	enlarged.table.RecordBytes += recordBytes
	enlarged.largestRecordBytes, enlarged.largestFileBytes = recordBytes, computeFileBytes(recordBytes)
	return !u.isVolumeContended() && enlarged.computeCopyableBytes() >= 0
}

// isVolumeContended reports whether another program has taken the space that stores leave for their small files. It
// would also take that of a removed file.
func (u *usage) isVolumeContended() bool { return u.volumeFreeBytes < reserveFileBytes/2 }

// canHoldRecord reports whether the files suit a record of up to maxBytes, or an enlargement at now would succeed.
// Files that have only been extended are partly unusable until they are recycled, so canStartEnlargement suffices
// only if there is next to nothing to copy.
func (u *usage) canHoldRecord(maxBytes int64, now time.Duration) bool {
	recordBytes := min(maxBytes, maxRecordBytes)
	if u.hasFilesFor(recordBytes) {
		return true
	}
	return !u.enlargementBackoff.isDelayed(recordBytes, now) &&
		(u.hasVolumeFor(recordBytes) || (u.table.RecordBytes < u.segmentBytes && u.canStartEnlargement(recordBytes)))
}

// computeTargetDiskBytes returns the size that the files should have at least. Even a large volume can be filled at
// once, so it always includes the compaction reserve and the space for an evacuation.
func (u *usage) computeTargetDiskBytes() int64 {
	liveBytes, newFileBytes := u.table.RecordBytes, u.computeNewFileBytes()
	var stagedBytes int64
	if u.isAttached { // Cycles continue while the maintainer adds a file.
		stagedBytes = min(newFileBytes, hostlog.MaxBatchBytes)
	}
	requiredBytes := u.writtenBytes + u.computeCompactionReserveBytes() + u.computeEvacuationBytes(stagedBytes)
	if !u.isSpaceScarce() {
		return requiredBytes
	}
	percent := headroomPercent + u.computeWastePercent()
	targetBytes := max(
		liveBytes*percent/100+headroomFileCount*max(u.computePassBytes(), newFileBytes),
		requiredBytes+newFileBytes,
	)
	budgetBytes := max(u.maxDiskBytes, liveBytes*100/liveDataPercent)
	return min(targetBytes, budgetBytes*softLimitPercent/100-newFileBytes)
}

// needsSpareFile reports whether the maintainer is to add a recyclable file.
func (u *usage) needsSpareFile() bool {
	return !u.isVolumeFull && u.diskBytes < u.computeTargetDiskBytes()
}

func measureLargestRecord(records []byte) (largestBytes int64) {
	for record := range register.Records(records) {
		largestBytes = max(largestBytes, measureWithoutMark(record))
	}
	return largestBytes
}
