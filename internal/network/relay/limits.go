package relay

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// The relay has no queues but those of its connections, which the transport bounds.
const (
	envelopeBytes = 10
	// maxFrameBytes is the largest frame that fits in a frame of the transport together with its envelope.
	maxFrameBytes = wire.MaxFrameBytes - envelopeBytes
	// maxSenderCount bounds the table of senders of each node to 8 MiB. Descriptor limits are usually lower.
	maxSenderCount = 1 << 20

	// busyRequestCount is the number of unanswered requests from which flushes are paced. A sequential caller has the
	// frames of at most two rounds unanswered, and must never wait for a timer, so this is twice that.
	busyRequestCount = 4 * quorum.MemberCount
	// busyDuration is how long pacing continues afterwards. It spans several flushes of a loaded coordinator.
	busyDuration = 10 * time.Millisecond
	// Replies wait for the slowest node for holdDurationPerNode times the number of nodes, and at least for
	// minHoldDuration, from the start of a flush of queries. That flush takes about 25 us per node, and a node answers
	// about 0.5 ms later.
	holdDurationPerNode = 50 * time.Microsecond
	minHoldDuration     = time.Millisecond
	// collectionDuration is the part of a cycle in which aligned flushes arrive. A flush of 1,000 operations takes a
	// coordinator 0.5 to 1.5 ms. A later one waits for the next cycle, because waking every node again for it would
	// delay the other senders.
	collectionDuration = 2 * time.Millisecond
	// redialDelay is the time between two attempts of a node to reach its relay. It adds a tenth to the default delay
	// of a restart.
	redialDelay = 100 * time.Millisecond
)
