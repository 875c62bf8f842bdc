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

	// redialDelay is the time between two attempts of a node to reach its relay. It adds a tenth to the default delay
	// of a restart.
	redialDelay = 100 * time.Millisecond
)
