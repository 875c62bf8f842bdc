package pubsub

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// Limits of subscriptions.
const (
	// maxPatternBytes allows every byte of a name to be escaped, and bounds the cost of one match.
	maxPatternBytes = 2 * register.MaxNameBytes
	// subscriptionBudgetBytes is for the channels and patterns of all subscribers. It admits 900,000 channels of 40
	// bytes.
	subscriptionBudgetBytes = 256 << 20
	// subscriptionOverheadBytes covers an entry of a table, its request, and its selector in a watcher.
	subscriptionOverheadBytes = 256
	// feedBytes covers a feed and its watcher.
	feedBytes = 1 << 10
	// maxEarlyEventCount is the number of notifications that a feed holds for its confirmation.
	maxEarlyEventCount = 1024
)

// Limits of one delivery.
const (
	// takenBytes is the size of the events that are taken from a watcher at once. Until they are sent, no newer version
	// replaces them.
	takenBytes = 32 << 10
	// maxStepCount ends a delivery that discards most events, or whose pattern is slow, after about 1 ms. An event
	// counts as stepsPerEvent, plus the most steps that matching its name can take.
	maxStepCount  = 1 << 20
	stepsPerEvent = 128
	// maxCopiedValueBytes is the size above which a value that does not fit is returned to the caller.
	maxCopiedValueBytes = 1 << 10
	// MaxOverrunBytes exceeds the size of the messages for one event, without a value above maxCopiedValueBytes.
	MaxOverrunBytes = 2 * (maxPatternBytes + register.MaxNameBytes + maxCopiedValueBytes)
)

// Limits of the scheduler.
const (
	// intervalPerDelivery keeps the deliveries, at about 10 us each, to half a core until maxReleaseInterval applies.
	intervalPerDelivery = 20 * time.Microsecond
	// maxReleaseInterval is the longest time that an event waits for its release.
	maxReleaseInterval = 15 * time.Millisecond
	// yieldInterval separates the yields of a worker, each of which can wake an idle thread.
	yieldInterval = 250 * time.Microsecond
	// deliveriesPerWorker is the number of due deliveries, about 1 ms of work, for which another goroutine starts.
	deliveriesPerWorker = 64
)
