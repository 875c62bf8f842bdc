package transport

import (
	"sync/atomic"
	"time"
)

const (
	// maxServerOutputBytes bounds the output of all connections of a Server that the kernel has not accepted. It lasts
	// for 27 ms at 10 Gbit/s. outputLimits adds a quarter for fast receivers.
	maxServerOutputBytes = 32 << 20
	// reservedQueueBytes is the queue that each connection may use beyond that, so that small replies and refusals do
	// not depend on other receivers.
	reservedQueueBytes = 64 << 10
	// stalledOutputTimeout closes a connection that sends nothing while slow receivers are refused, so that a few
	// paused ones cannot keep the budget from the others. It is half of the default timeout of an operation.
	stalledOutputTimeout = time.Second
	// outputCheckInterval separates the checks of that timeout.
	outputCheckInterval = stalledOutputTimeout / 4
)

// outputBudget counts the unsent bytes of the connections of a Server. A nil budget is unlimited.
type outputBudget struct{ usedBytes atomic.Int64 }

func (b *outputBudget) addBytes(deltaBytes int) {
	if b != nil {
		b.usedBytes.Add(int64(deltaBytes))
	}
}

// receiverSpeed tells whether a receiver has acknowledged its last large write within outputCheckInterval.
type receiverSpeed = int32

const (
	speedUnknown receiverSpeed = iota
	speedSlow
	speedFast
)

// outputLimits holds the use of the budget from which the output for a receiver is refused. Slow receivers refill
// their part as soon as it drains, so a new one needs more to show its speed. A fast one returns its part at once.
var outputLimits = [...]int64{
	speedSlow: maxServerOutputBytes / 2, speedUnknown: maxServerOutputBytes, speedFast: maxServerOutputBytes * 5 / 4,
}

func (b *outputBudget) isExhaustedFor(speed receiverSpeed) bool {
	return b != nil && b.usedBytes.Load() >= outputLimits[speed]
}
