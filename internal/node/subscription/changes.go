package subscription

import (
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// changeBuffer passes the hints for all changes of the table to the task of a Service. A commit only copies them, so
// its cost does not depend on the number of streams or selectors.
type changeBuffer struct {
	runtime platform.Runtime
	signal  platform.Signal

	mutex         sync.Mutex
	hints         []byte
	hasOverflowed bool
	// The first change from wakeTime on notifies signal.
	wakeTime time.Duration
}

// addRecords is the table's change handler, and runs before the records become visible to queries. If it ran later, a
// read could return a record, and a barrier that was requested after that read could still precede its hint.
func (b *changeBuffer) addRecords(records []register.Record) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.hints) >= maxChangeBytes {
		b.hasOverflowed = true
		return
	}
	for _, record := range records {
		b.hints = wire.AppendHint(b.hints, record)
	}
	if b.runtime.Now() >= b.wakeTime || len(b.hints) >= maxChangeBytes/8 {
		b.wakeTime = platform.NoTimeout
		b.signal.Notify()
	}
}

// takeHints returns the hints so far, and collects later ones in the memory of spare.
func (b *changeBuffer) takeHints(spare []byte) (hints []byte, hasOverflowed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hints, hasOverflowed = b.hints, b.hasOverflowed
	b.hints, b.hasOverflowed = resetBuffer(spare), false
	return hints, hasOverflowed
}

// requestWakeup makes the first change from wakeTime on notify signal. It reports whether the buffer has earlier ones.
func (b *changeBuffer) requestWakeup(wakeTime time.Duration) (hasHints bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.wakeTime = wakeTime
	return len(b.hints) > 0
}

// resetBuffer empties buffer, and releases its memory if a burst has enlarged it.
func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > max(maxIdleBufferBytes, 4*len(buffer)) {
		return nil
	}
	return buffer[:0]
}
