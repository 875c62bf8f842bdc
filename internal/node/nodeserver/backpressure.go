package nodeserver

import (
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// A yield that takes minRunQueueDelay shows that other goroutines are waiting for the processor.
	minRunQueueDelay = 200 * time.Microsecond
	// A sleep of pollInterval that ends within maxIdleSleep shows that it is idle. Go's poller rounds up to 1 ms.
	pollInterval = time.Millisecond
	maxIdleSleep = 3 * time.Millisecond
	// maxCommitterWait bounds the delay of a connection per store.
	maxCommitterWait = 100 * time.Millisecond
)

// backloggedHandler is a handler whose stores can queue behind whole batches.
type backloggedHandler interface {
	platform.Handler
	HasCommitBacklog() bool
}

// committerPriority gives a node's committer priority over the connections that fill its queue.
//
// After each write, the committer waits for all ready connections to have their turn. With 150 busy ones, those add far
// more than the one batch that it then takes, and every store times out (journal/send-window.md). A connection waits
// only while the processor is busy, so a slow disk delays no query behind a store.
type committerPriority struct {
	backloggedHandler
	runtime platform.Runtime
}

// HandleFrame implements platform.Handler.
func (p committerPriority) HandleFrame(conn platform.Conn, frame []byte) error {
	if err := p.backloggedHandler.HandleFrame(conn, frame); err != nil {
		return err
	}
	if header, _, _ := wire.ParseRequest(frame); header.Kind == wire.KindStore && p.HasCommitBacklog() {
		conn.Flush()
		p.waitForCommitter()
	}
	return nil
}

func (p committerPriority) waitForCommitter() {
	startTime := p.runtime.Now()
	p.runtime.Yield()
	now := p.runtime.Now()
	for isBusy := now-startTime >= minRunQueueDelay; isBusy && now-startTime < maxCommitterWait &&
		p.HasCommitBacklog(); {
		sleepTime := now
		platform.Sleep(p.runtime, pollInterval)
		now = p.runtime.Now()
		isBusy = now-sleepTime > maxIdleSleep
	}
}
