package transport

import (
	"sync/atomic"
	"time"
)

const (
	// maxServerOutputBytes bounds the output of all connections of a Server that the kernel has not accepted. It lasts
	// for 27 ms at 10 Gbit/s.
	maxServerOutputBytes = 32 << 20
	// A receiver is fast if it has acknowledged its last large write within outputCheckInterval. Only fast ones can use
	// the whole budget, because they return it at once. The others share maxSlowOutputBytes. Beyond that, each may
	// queue 1/slowQueueDivisor of the rest of maxSharedOutputBytes, so that a new receiver can show that it is fast.
	maxSlowOutputBytes   = maxServerOutputBytes / 2
	maxSharedOutputBytes = maxServerOutputBytes * 3 / 4
	slowQueueDivisor     = 8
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

func (b *outputBudget) hasReached(limitBytes int) bool {
	return b != nil && b.usedBytes.Load() >= int64(limitBytes)
}

func (b *outputBudget) isExhausted() bool { return b.hasReached(maxServerOutputBytes) }

// admitsQueue reports whether the queue of a receiver may grow to queuedBytes.
func (b *outputBudget) admitsQueue(queuedBytes int, isFast bool) bool {
	if isFast {
		return !b.isExhausted()
	}
	return !b.hasReached(max(maxSlowOutputBytes, maxSharedOutputBytes-slowQueueDivisor*queuedBytes))
}
