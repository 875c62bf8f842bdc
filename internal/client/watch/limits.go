package watch

import "time"

// Defaults of Config.
const (
	// DefaultMaxPendingBytes lasts for 2 s of 500,000 changes per second of different, short names.
	DefaultMaxPendingBytes      = 256 << 20
	defaultMaxTotalPendingBytes = 1 << 30
	// defaultMaxTableBytes holds 14 million short names.
	defaultMaxTableBytes = 2 << 30
)

// Limits on memory.
const (
	// These are the sizes, without name and value, of a pending event, of an entry with its slots, and of a
	// subscription.
	eventOverheadBytes        = 128
	entryOverheadBytes        = 128
	subscriptionOverheadBytes = 192
	// maxSelectorBytes allows 600,000 distinct, short selectors. It is a quarter of what a node accepts.
	maxSelectorBytes = 128 << 20
	// maxCommandBytes ends a stream whose unsent commands are larger than a new start would be.
	maxCommandBytes = maxSelectorBytes
	// maxResultBytes bounds the values above 1 KiB that reads have returned and the engine has not processed.
	maxResultBytes = 16 << 20
	// A value above maxCopiedValueBytes passes to its event with its buffer. Smaller ones share an allocation.
	maxCopiedValueBytes = 1 << 10
	// maxIdleBufferBytes is the largest buffer of frames that is kept for reuse while it is mostly empty.
	maxIdleBufferBytes = 1 << 20
)

// Limits on reads.
const (
	maxBatchLength = 1024
	// maxFreeBatchCount batches are kept for reuse.
	maxFreeBatchCount = 256
	// maxChangeReadCount reads of changes per group sustain 500,000 per second at a round trip of 8 ms.
	maxChangeReadCount = 4096
	// The groups share maxBackgroundReadCount reads for snapshots and sweeps. Each can use an equal part whatever the
	// others do, because a group without a quorum keeps its reads until their timeout. Two bounds apply per group.
	maxBackgroundReadCount      = 8192
	minGroupBackgroundReadCount = 64
	maxGroupBackgroundReadCount = 1024
)

// Limits on snapshots.
const (
	// The streams share maxListingBytes per round trip. The 25,000 hints of that size delay a change by 4 ms.
	maxListingBytes = 1 << 20
	minListingBytes = 4 << 10
	// A snapshot requests reads while its watcher has less than snapshotBytes pending, and as many as would return that
	// much. It drops their results, and reads again later, at maxSnapshotBytes.
	snapshotBytes    = 1 << 20
	maxSnapshotBytes = 3 * snapshotBytes
	// initialSnapshotWindow applies until a value has shown its size.
	initialSnapshotWindow = 256
	// maxScannedCount bounds the shards and entries that one iteration examines for snapshots, and again for sweeps and
	// removals, to about 0.5 ms.
	maxScannedCount = 8192
)

// Timers.
const (
	// A name that fewer than three members have hinted is read after hintDelay, which is twice the interval of a
	// node's flushes.
	hintDelay = 20 * time.Millisecond
	// recheckDelay separates the attempts for a hint that reads do not reach.
	recheckDelay = 500 * time.Millisecond
	// readRetryDelay follows a failed read.
	readRetryDelay = 10 * time.Millisecond
	// A watcher whose queue has not been empty for conflationDelay keeps only the latest event of each name.
	conflationDelay = 100 * time.Millisecond
	// Iterations are iterationInterval apart, apart from a burst of maxIterationBurst.
	iterationInterval = 3 * time.Millisecond
	maxIterationBurst = 16
	// silenceTimeout ends a stream whose request gets no frame.
	silenceTimeout = 5 * time.Second
	// The delay before a stream starts again doubles between these bounds, until one has been listed.
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = time.Second
	// syncInterval separates the directory exchanges with one member, and refreshInterval those with other nodes while
	// a group has no quorum of streams.
	syncInterval    = 100 * time.Millisecond
	refreshInterval = 500 * time.Millisecond
	// The streams of a group without selectors stay open for idleTimeout.
	idleTimeout = 5 * time.Second
)
