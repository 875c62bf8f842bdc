package storage

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// Limits of the commit queue.
const (
	// MaxCommitBytes is the limit on the records of one request.
	MaxCommitBytes = 8 << 20
	// maxQueueBytes bounds the requests that are queued or being committed. Bulk requests leave 4 MiB to the others.
	maxQueueBytes     = 32 << 20
	maxBulkQueueBytes = 28 << 20
	// requestOverheadBytes is charged to each request, so that empty requests are bounded too.
	requestOverheadBytes = 64
	// maxBatchBytes bounds the requests that share a batch.
	maxBatchBytes = 2 << 20
	// In a new file, a batch of up to maxPaddedBatchBytes is written with zeros up to paddedWriteBytes, so at most
	// every fourth sync updates metadata. For larger batches, the zeros would cost more than that saves.
	maxPaddedBatchBytes = 16 << 10
	paddedWriteBytes    = 64 << 10
	// maxFreeBatchCount lets one batch fill, one be written and one be merged, without allocation.
	maxFreeBatchCount = 3
	// maxBacklogCapacityBytes bounds the buffers of the queued and free batches up to which a backlog keeps more.
	maxBacklogCapacityBytes = maxQueueBytes * 5 / 4
)

// Limits of pacing.
const (
	// efficientBatchBytes is the size at which a batch no longer waits for further requests. Its 1,800 small records
	// take about 700 µs of CPU time, against 90 µs for the sync.
	efficientBatchBytes = 256 << 10
	// readSliceBytes is the size of one read of replay. Larger reads delay the commits of other nodes on the disk, and
	// smaller ones make replay slow when wakeups are.
	readSliceBytes = bulkSliceBytes
	// deferredCommitDelay is the longest time for which a request of CommitDeferred waits for others.
	deferredCommitDelay = 40 * time.Millisecond

	// bulkSliceBytes bounds one write of bulk requests, compaction or evacuation. A commit waits behind at most one
	// such write of its own node, which takes 1 ms on a slow disk.
	bulkSliceBytes = 256 << 10
)

// Limits of the host log.
const (
	// maxLoggedRecordBytes keeps large values from being written twice. Such a record fits in every segment.
	maxLoggedRecordBytes = 8 << 10
	// While most logged records are written twice, a batch above maxLiveBatchBytes goes to the segments at once. Its
	// marker and padding there take 6 KiB. A disk that lacks bandwidth makes batches grow beyond it.
	maxLiveBatchBytes = 32 << 10
	// logTickInterval is the period of an attached store's timer. A staged batch waits for one to two ticks.
	logTickInterval = 100 * time.Millisecond
	// maxRelayWait is the longest time for which a request from outside the cycle waits for a staged batch.
	maxRelayWait = 10 * time.Millisecond
	// logMarkDelay is the period at which an attached store writes a batch and its commit marker, if it has new stores.
	// That marker shows a rollback of the log alone. Peers notice a shorter one too.
	logMarkDelay = 5 * time.Second
	// The delay before the repetition of a refused attachment doubles within these bounds.
	minAttachmentDelay = 10 * time.Millisecond
	maxAttachmentDelay = 2 * time.Second

	// defaultLogRetention is twice the interval at which each driver of the main job reports.
	defaultLogRetention = 8 * time.Second
	spansPerRetention   = 8
	spansPerEvacuation  = 4
	// A store detaches after idleRetentionCount retentions without a batch, so an idle host has no log and no timers.
	idleRetentionCount = 4
	// minReleaseBytes is the least size of dead spans that is worth a manifest, which costs three syncs.
	minReleaseBytes = 2 << 20
	// One step of an evacuation scans about scanStepRecordCount records, which takes 0.3 ms. The next one follows after
	// evacuationPause, so that a node with one thread runs its cycles in between.
	scanStepRecordCount = 16 << 10
	evacuationPause     = 500 * time.Microsecond
	// An evacuation for which requests wait takes larger steps if it would need over urgentStepCount. At a stop, it
	// yields to other users of the disk for up to maxDetachmentDelay.
	urgentStepCount    = 32
	maxDetachmentDelay = 5 * time.Second
)

// Limits of a DiskSchedule.
const (
	// scheduledWriteCount is the mean number of background writes that a host has in progress. One leaves an idle disk
	// unused half of the time, and each further one adds about 0.4 ms to a commit. A stop uses urgentWriteCount.
	scheduledWriteCount = 2
	urgentWriteCount    = 3
	// firstWriteDuration is the estimate for the first step of an evacuation. Later ones use that of the previous step,
	// up to maxScheduledWriteDuration, above which the disk has stalled.
	firstWriteDuration        = time.Millisecond
	maxScheduledWriteDuration = 10 * time.Millisecond
	// maxScheduleDelay lets each of 1,000 nodes write once. It also bounds the effect of a step of the wall clock.
	maxScheduleDelay = 500 * time.Millisecond
)

// Limits of space.
const (
	// MinDiskBytes is the lowest Options.MaxDiskBytes other than 0.
	MinDiskBytes   = 256 << 10
	unlimitedBytes = 1 << 53

	// softLimitPercent is the share of a limit at which IsNearLimit is set. The remainder is for the writes that
	// coordinators have already admitted.
	softLimitPercent = 90
	// liveDataPercent, compactionPercent and stallPercent are shares of the disk limit. The space above stallPercent
	// holds the active, prepared and recyclable segments and the copies of one compaction pass. Between
	// compactionPercent and stallPercent, compaction at compactionSpeedFactor can copy all live data.
	liveDataPercent   = 45
	compactionPercent = 60
	stallPercent      = 75
	// The store refuses growth when the table takes capacityPercent of the physical memory, or the records take
	// capacityPercent of what the volume can hold besides spareSegmentCount segments. Compaction needs the remainder.
	capacityPercent = 80
	// spareSegmentCount covers the active, prepared and recyclable segments at 1.5 times the size of a new one.
	spareSegmentCount = (1 + preparedSegmentCount + minRecyclableCount) * 3 / 2
	// reservablePercent is the share of the free capacity that queries may reserve. A write reserves at three to five
	// members and is stored at five.
	reservablePercent = 60
	// maxAssumedSharerCount is the size of a group. It bounds the loss on a volume that is shared with static files,
	// unless the machine is known to have more nodes.
	maxAssumedSharerCount = 5
	// reservationHalfLife releases the reservations of writes that have failed.
	reservationHalfLife = time.Second
	// reserveFileBytes is the space that a full volume still has for replacing the manifest and the metadata. The
	// metadata of a cluster of 1,000 nodes has about 50 KiB. A store with small segments reserves half of one.
	reserveFileBytes = 64 << 10

	// shortageRetryDelay is the time between two attempts of a file operation that lacks a resource.
	shortageRetryDelay = 50 * time.Millisecond
	// fullVolumeDelay is the time for which a volume must have been full before the committer refuses queued growth.
	fullVolumeDelay = 10 * shortageRetryDelay
	// maxRecordBytes is the size of the largest record without its mark.
	maxRecordBytes = register.RecordHeaderBytes + register.MaxNameBytes + register.DeadlineBytes +
		register.MaxValueBytes
	// maxEnlargementRoundCount bounds the copies of the live records for one enlargement of the files.
	maxEnlargementRoundCount = 5
	// The delay before the repetition of a failed enlargement doubles within these bounds.
	minEnlargementDelay = time.Second
	maxEnlargementDelay = 32 * time.Second
	// volumePollInterval is the period at which a store checks its files and measures the free space of the volume.
	volumePollInterval = time.Second
	// spaceWarningInterval is the least time between two log records about space limits.
	spaceWarningInterval = time.Minute
)
