package storage

import (
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// Limits of segments and compaction.
const (
	// A segment of defaultMinSegmentBytes holds the largest record without being extended.
	defaultMinSegmentBytes = register.MaxValueBytes + 2*vfs.BlockBytes
	defaultMaxSegmentBytes = 16 << 20
	smallestSegmentBytes   = 4 * vfs.BlockBytes
	// minSegmentCount is the least number of segments that fit in the disk limit.
	minSegmentCount = 64
	// The live data fills targetLiveSegmentCount segments, and at most maxLiveSegmentCount whatever MaxSegmentBytes is.
	// The latter keeps the segment count far below the range of table.Generation. Each rotation costs three syncs and
	// about 1 ms of CPU time, but replay also reads the empty segments.
	targetLiveSegmentCount = 2
	maxLiveSegmentCount    = 256
	// maxUnusedFraction bounds the unused end of a full segment to 1/8 of it. A batch that does not fit in a larger
	// remainder extends the file instead.
	maxUnusedFraction = 8
	// extensionSlackBytes is one block for each of the records that are large enough to extend a file.
	extensionSlackBytes = maxUnusedFraction * vfs.BlockBytes
	// preparedSegmentCount is the number of empty segments kept ahead of the committer.
	preparedSegmentCount = 2
	// A store may always keep minRecyclableCount compacted files for reuse. The committer can fill, and so compact,
	// this many segments during one update of the manifest. With space to spare, it keeps up to maxRecyclableCount,
	// because a recovery replaces the records of several segments at once, besides those of one scan of the table.
	minRecyclableCount = preparedSegmentCount + 1
	maxRecyclableCount = 8
	// maxSurplusFileCount bounds the further files that a store removes at one per volumePollInterval. It covers the
	// files of a table that has grown to 32 times its size.
	maxSurplusFileCount = 12

	// spaceAmplificationPercent is the size of the full segments, relative to the live data, at which compaction
	// starts.
	spaceAmplificationPercent = 250
	// Compaction starts earlier for segments of which at most nearlyDeadPercent is live.
	nearlyDeadPercent = 5
	// scanBytesPerRecord is the size of the segments or spans that is worth scanning one record of the table.
	scanBytesPerRecord = 16
	// A segment is overdue once maxSegmentAge later ones exist, and is compacted without requests at twice that age,
	// which is half of the range of table.Generation. The later ones have at least 16 times the live data.
	maxSegmentAge = 1 << 12
	// The oldest segments are also overdue while those that may hold dropped records have maxPinnedGarbagePercent of
	// the live data as garbage. At overdueSpeedFactor, their compaction ends before spaceAmplificationPercent.
	maxPinnedGarbagePercent = 50
	overdueSpeedFactor      = 1
	// Each byte of requests pays for compacting compactionSpeedFactor bytes of segments, or stallSpeedFactor bytes
	// above stallPercent. At the latter, the files grow by 3% of the live data while compaction copies all of it.
	compactionSpeedFactor = 4
	stallSpeedFactor      = 32
	// maxLagSegmentCount is the number of segments by which compaction may fall behind. Beyond it, compaction runs
	// without requests, and requests wait for the work that they owe.
	maxLagSegmentCount = 4
	// maxPassFraction bounds a pass of several segments to 1/16 of the full segments, and so the space for its copies.
	maxPassFraction = 16
	// oversizeFactor is the ratio to the size of a new segment above which a segment is closed before it is full.
	oversizeFactor = 2

	// Compaction removes the records that drops have left in the segments once they take maxDroppedPercent of the
	// memory limit, and replay would load maxReplayPercent of it. The former bounds the copies for each dropped byte.
	maxDroppedPercent = 5
	maxReplayPercent  = softLimitPercent + maxDroppedPercent
)

// Limits of the spare files, in which a store continues when its volume is full.
const (
	// Space is scarce if the disk limit is below scarceDiskBytes plus scarceLiveFactor times the records. Above that,
	// segments are not reduced to fit the limit, so the prepared ones hold the copies of any other.
	scarceDiskBytes  = minSegmentCount * defaultMaxSegmentBytes
	scarceLiveFactor = 4
	// The files then have at least headroomPercent of the size of the records, and headroomFileCount files more. That
	// covers the unused ends of the files, and keeps the records below the capacity of a full volume, so that a
	// recovery can still add what the node has missed.
	headroomPercent   = 150
	headroomFileCount = 4
	// minRetainedFileCount is the number of files that a store keeps if it may be unable to replace them.
	minRetainedFileCount = 1 + preparedSegmentCount + minRecyclableCount
)
