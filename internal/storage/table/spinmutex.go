package table

import "sync"

// These attempts take about 20 us, which is twice the time for which a chunk holds a spinMutex.
const (
	maxReaderAttemptCount = 10_000
	maxWriterAttemptCount = 1000
)

// spinMutex is a sync.RWMutex for sections that are shorter than the wakeup of a thread. Readers that sleep would own
// the lock from its release until they run again, and the writer would wait for all of them.
type spinMutex struct{ sync.RWMutex }

func (m *spinMutex) Lock() { acquireBySpinning(maxWriterAttemptCount, m.TryLock, m.RWMutex.Lock) }

func (m *spinMutex) RLock() { acquireBySpinning(maxReaderAttemptCount, m.TryRLock, m.RWMutex.RLock) }

func acquireBySpinning(maxAttemptCount int, tryAcquire func() bool, acquire func()) {
	for range maxAttemptCount {
		if tryAcquire() {
			return
		}
	}
	acquire()
}
