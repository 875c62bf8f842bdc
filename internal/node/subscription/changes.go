package subscription

import (
	"sync"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// changeBuffer passes the hints for all changes of the table to the task of a Service. A commit only copies them, so
// its cost does not depend on the number of streams or selectors.
type changeBuffer struct {
	signal platform.Signal

	mutex         sync.Mutex
	hints         []byte
	hasOverflowed bool
	// isAwaited makes the next change notify signal.
	isAwaited bool
}

// addRecords is the table's change handler.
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
	if b.isAwaited || len(b.hints) >= maxChangeBytes/8 {
		b.isAwaited = false
		b.signal.Notify()
	}
}

// takeHints returns the hints so far, and collects later ones in the memory of spare.
func (b *changeBuffer) takeHints(spare []byte) (hints []byte, hasOverflowed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hints, hasOverflowed = b.hints, b.hasOverflowed
	b.hints, b.hasOverflowed, b.isAwaited = resetBuffer(spare), false, false
	return hints, hasOverflowed
}

// requestWakeup notifies signal as soon as the buffer has a hint.
func (b *changeBuffer) requestWakeup() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isAwaited = len(b.hints) == 0
	if !b.isAwaited {
		b.signal.Notify()
	}
}

// resetBuffer empties buffer, and releases its memory if a burst has enlarged it.
func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > max(maxIdleBufferBytes, 4*len(buffer)) {
		return nil
	}
	return buffer[:0]
}
