package subscription

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Timers.
const (
	// flushInterval separates the flushes of a node under load.
	flushInterval = 10 * time.Millisecond
	// A frame costs about 30 us at both ends together, whatever it carries. A flush therefore includes the busy streams
	// only after intervalPerFrame for each frame that they last needed, and at most after maxBusyInterval.
	intervalPerFrame = 4 * time.Millisecond
	maxBusyInterval  = 25 * time.Millisecond
	// A stream is busy for busyDuration after a frame with hints.
	busyDuration = 100 * time.Millisecond
	// The next commit starts a flush that is due, because the node is then awake anyway. A timer does after
	// maxFlushDelay.
	maxFlushDelay = 5 * time.Millisecond
	// idleTimeout ends a stream whose client has sent no heartbeat. It is checked every idleCheckInterval.
	idleTimeout       = 15 * wire.WatchHeartbeatInterval
	idleCheckInterval = 5 * wire.WatchHeartbeatInterval
	// listingPause follows each slice of a listing, which takes about 0.2 ms.
	listingPause = time.Millisecond
)

// Limits on memory.
const (
	// maxChangeBytes holds 200,000 changes of short names. The task is woken early at an eighth of it.
	maxChangeBytes = 8 << 20
	// maxUnprocessedBytes bounds the hints that one client has not processed: 4 s of 12,500 writes per second.
	maxUnprocessedBytes = 2 << 20
	// maxListedBytes bounds wire.WatchRequest.ListingBytes. The listings of two requests can be unprocessed.
	maxListedBytes = 256 << 10
	// maxSelectorBytes bounds the selectors of all streams, at about 2.5 million short ones.
	maxSelectorBytes = 512 << 20
	// maxIdleBufferBytes is the largest buffer that is kept for reuse.
	maxIdleBufferBytes = 256 << 10
)

// Limits on the work of a listing.
const (
	// One step holds the table's read lock while it examines up to listingStepBytes of records.
	listingStepBytes    = 32 << 10
	minListingStepBytes = 4 << 10
	// A slice ends after maxSliceStepCount steps or maxSliceRecordCount records.
	maxSliceStepCount   = 256
	maxSliceRecordCount = 2048
)
