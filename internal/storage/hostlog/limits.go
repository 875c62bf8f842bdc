package hostlog

import "time"

// Limits of a node's entries.
const (
	// MaxBatchBytes bounds the records of one entry. A larger batch is efficient in a write of its own.
	MaxBatchBytes = 256 << 10
	// MaxNameBytes bounds the name of a node's data directory.
	MaxNameBytes = 16
)

// Limits of the files.
const (
	// defaultMaxBytes bounds the files. It holds the working set, and three more for nodes that are stopped or paused.
	defaultMaxBytes = 4 << 30
	// The writer asks nodes to release what precedes the last maxWorkingBytes, or half of its limit. That is 14 s of
	// 500,000 records per second of 150 bytes.
	maxWorkingBytes = 1 << 30
	// diskLimitFraction is the part of the nodes' disk limits that the log may take. Segments stay below 90% of it.
	diskLimitFraction = 16
	// The log takes at most 1/volumeFraction of the space that the other files leave.
	volumeFraction = 8

	// The size of a new file doubles after one was filled within minFillDuration, and halves after one took
	// maxFillDuration. At least minFileCount files fit in the limit.
	defaultMinFileBytes = 1 << 20
	maxFileBytes        = 32 << 20
	minFileCount        = 16
	minFillDuration     = 500 * time.Millisecond
	maxFillDuration     = 8 * time.Second
	// A file is reused if its size is within maxSizeRatio of that of a new one.
	maxSizeRatio = 4
	// preparedFileCount is the number of empty files kept ahead of the writes.
	preparedFileCount = 2
	// A volume that discards freed blocks stalls every commit for about 0.3 ms per MiB, so an unused file shrinks by
	// removalStepBytes every removalInterval.
	removalStepBytes = 1 << 20
	removalInterval  = 20 * time.Millisecond
)

// Limits of Prefetch.
const (
	// prefetchSliceBytes is the size of the one read that is in progress. It adds about 0.5 ms to a commit on the same
	// disk.
	prefetchSliceBytes = 256 << 10
	// A file is read if at least 1/prefetchFraction of the attached nodes need it.
	prefetchFraction = 4
)

// ComputeMaxBytes returns the Options.MaxBytes for nodes whose disk limits add up to diskLimitBytes.
func ComputeMaxBytes(diskLimitBytes int64) int64 {
	return min(diskLimitBytes/diskLimitFraction, defaultMaxBytes)
}

// Limits of time.
const (
	// pollInterval is the period at which the writer checks its files and the volume, and repeats a failed operation.
	pollInterval = time.Second
	// defaultGracePeriod exceeds the time in which a host starts all of its nodes.
	defaultGracePeriod = time.Minute
	// releaseTimeout is the time after which a node that has not released a file counts as silent.
	releaseTimeout  = 2 * time.Second
	warningInterval = time.Minute
	// markerReadCount bounds the reads of a marker with a corrupt slot. A read that overlaps a write may be torn.
	markerReadCount = 8
)
