package watch

import (
	"fmt"
	"sync/atomic"
)

// staging holds the deliveries of one iteration for a watcher, which then cost one lock and one notification.
type staging struct {
	staged      []delivery
	stagedBytes int
}

// publisher passes deliveries to the queues of the watchers.
type publisher struct {
	*taskContext
	// watchers are those with staged deliveries, which have stagedBytes.
	watchers    []*Watcher
	stagedBytes int
	// totalBytes is the size of the events in all queues.
	totalBytes atomic.Int64
}

func (p *publisher) stageDelivery(w *Watcher, next delivery) {
	if len(w.staged) == 0 {
		p.watchers = append(p.watchers, w)
	}
	byteCount := next.countBytes()
	w.staged = append(w.staged, next)
	w.stagedBytes += byteCount
	p.stagedBytes += byteCount
}

// hasRoom reports whether a snapshot may add to the events of w. Snapshots leave half of the total limit to changes.
func (p *publisher) hasRoom(w *Watcher, maxBytes int) bool {
	pendingBytes, totalBytes := int(w.queue.pendingBytes.Load())+w.stagedBytes, int(p.totalBytes.Load())+p.stagedBytes
	return pendingBytes == 0 || (pendingBytes < maxBytes && totalBytes < p.config.MaxTotalPendingBytes/2)
}

func (p *publisher) publishDeliveries() {
	maxBytes := p.config.MaxPendingBytes
	for _, w := range p.watchers {
		w.mutex.Lock()
		// The new deliveries do not count, so that no burst ends a consumer that has taken the previous ones.
		pendingBytes := w.queue.pendingBytes.Load()
		if w.err == nil {
			w.queue.appendDeliveries(w.staged, w.stagedBytes, maxBytes, p.now)
		}
		w.mutex.Unlock()
		clear(w.staged)
		if cap(w.staged) > max(maxIdleCapacity, 16*len(w.staged)) {
			w.staged = nil
		}
		w.staging = staging{staged: w.staged[:0]}
		if pendingBytes > int64(maxBytes) {
			w.fail(fmt.Errorf("%w: the consumer is too slow: the latest versions of its changed names have %d bytes, "+
				"the limit is %d", ErrLimit, pendingBytes, maxBytes))
		} else {
			w.notify()
		}
	}
	clear(p.watchers)
	p.watchers, p.stagedBytes = p.watchers[:0], 0
}
