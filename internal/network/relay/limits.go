package relay

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

// The relay has no queues but those of its connections, which the transport bounds.
const (
	envelopeBytes = 10
	// maxFrameBytes is the largest frame that fits in a frame of the transport together with its envelope.
	maxFrameBytes = wire.MaxFrameBytes - envelopeBytes
	// maxSenderCount bounds the table of senders of each node to 8 MiB. Descriptor limits are usually lower.
	maxSenderCount = 1 << 20

	// SampleWeight is the number of answered queries per copy that a node receives for its statistics of names.
	SampleWeight = 32
	// maxRetainedAnswerBytes bounds the reply buffer that each sender keeps.
	maxRetainedAnswerBytes = 64 << 10
	// maxNodeSilence is the time without a reply to a forwarded request after which a node's mirror is not used. At
	// 10 ms, ordinary commits on busy hosts exceeded it (journal/mirror.md).
	maxNodeSilence = 100 * time.Millisecond

	// maxHoldDuration bounds the time for which a sender can delay its own replies.
	maxHoldDuration = 50 * time.Millisecond

	// redialDelay is the time between two attempts of a node to reach its relay. It adds a tenth to the default delay
	// of a restart.
	redialDelay = 100 * time.Millisecond
)
