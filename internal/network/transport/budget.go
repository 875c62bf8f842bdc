package transport

import (
	"sync/atomic"
	"time"
)

const (
	// maxServerOutputBytes bounds the output of all connections of a Server that the kernel has not accepted. It lasts
	// for 27 ms at 10 Gbit/s.
	maxServerOutputBytes = 32 << 20
	// A receiver is slow for slowReceiverDuration after a write to it has taken outputCheckInterval. Its output is
	// refused from maxSlowOutputBytes on, which leaves the rest of the budget to the receivers that return it at once.
	maxSlowOutputBytes   = maxServerOutputBytes / 2
	slowReceiverDuration = 10 * time.Second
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

func (b *outputBudget) hasReached(limitBytes int64) bool {
	return b != nil && b.usedBytes.Load() >= limitBytes
}

func (b *outputBudget) isExhausted() bool { return b.hasReached(maxServerOutputBytes) }
