package bulk

import "time"

const (
	// A load keeps maxPendingBatches in flight, so that reading the source, queries and syncs overlap. A batch exceeds
	// maxBatchBytes by at most one value of 1 MiB, so at most 16,384 operations and 8 MiB wait in the coordinator.
	maxPendingBatches   = 4
	maxBatchRecordCount = 4096
	maxBatchBytes       = 1 << 20
)

const (
	// minTimestampAge is the age from which a saved timestamp is restored (R5): the default timeout of a client's
	// write, 2 s, plus 3 s by which its clock may be behind.
	minTimestampAge = 5 * time.Second
	// clockTimeout bounds the reading of the clocks of a group that has just answered.
	clockTimeout = 30 * time.Second
)

// deadlineTolerance is in microseconds. Two systems that receive the same SET with a TTL compute its deadline at
// different times, and from different clocks.
const deadlineTolerance = 2_000_000

// Limits of a load into a cluster that has clients.
const (
	// One batch is in flight, with about maxSharedGroupBytes for any group. A record counts as at least minRecordBytes,
	// so a request of a client waits behind at most 1,024 records (journal/import-export-and-yielding.md).
	maxSharedGroupBytes = 128 << 10
	minRecordBytes      = 128
	// A load pauses for detectionDuration to observe the clients. It repeats that after idleDetectionInterval if there
	// were none, which costs 2% of its time, and otherwise after busyDetectionInterval.
	detectionDuration     = 10 * time.Millisecond
	idleDetectionInterval = 500 * time.Millisecond
	busyDetectionInterval = 30 * time.Second
	detectionTimeout      = time.Second
)
