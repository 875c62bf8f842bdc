package node

import (
	"sync"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// replyFlusher decides when the queued replies to stores are written to their sockets.
type replyFlusher struct {
	// finished holds the stores of the current commit. It belongs to the commit task.
	finished []*pendingStore

	signal platform.Signal
	// awaitsRequest is set from the delay of a reply until the next request.
	awaitsRequest atomic.Bool
	mutex         sync.Mutex
	delayed       []platform.Conn
}

// flushStoreReplies transmits the replies of one commit, with one write per socket. If the commit is small and all of
// its senders are about to send again, the replies share the write that answers the next request.
func (n *Node) flushStoreReplies() {
	f, now := &n.replies, n.config.Runtime.Now()
	recordCount, isPaced := 0, len(f.finished) > 0
	for _, finished := range f.finished {
		recordCount += len(finished.shards)
		isPaced = isPaced && finished.header.Flags&wire.FlagPaced != 0
	}
	isDelayed := isPaced && recordCount <= maxDelayedRecordCount && !n.isDraining.Load()
	if isDelayed {
		f.delayFinished()
	}
	for _, finished := range f.finished {
		if !isDelayed {
			finished.conn.Flush()
		}
		if finished.header.Flags&(wire.FlagBulk|wire.FlagDeferred) == 0 {
			n.storeLatency.record(finished.arrivalTime, now)
		}
		*finished = pendingStore{shards: finished.shards[:0], callback: finished.callback}
		pendingStorePool.Put(finished)
	}
	f.finished = f.finished[:0]
}

func (f *replyFlusher) delayFinished() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, finished := range f.finished {
		f.delayed = append(f.delayed, finished.conn)
	}
	f.awaitsRequest.Store(true)
	f.signal.Notify()
}

// recordRequest ends the delay, because the process is awake anyway. With one processor, the flusher runs after the
// reader has written its own socket.
func (f *replyFlusher) recordRequest() {
	if f.awaitsRequest.Load() && f.awaitsRequest.Swap(false) {
		f.signal.Notify()
	}
}

// runReplyFlusher flushes the delayed replies at the next request, or after maxReplyDelay without one.
func (n *Node) runReplyFlusher() {
	for f := &n.replies; !n.isClosed.Load(); f.flushDelayed() {
		f.signal.Wait(platform.NoTimeout)
		if f.awaitsRequest.Load() {
			f.signal.Wait(maxReplyDelay)
			f.awaitsRequest.Store(false)
		}
	}
}

func (f *replyFlusher) flushDelayed() {
	for conn := f.takeDelayed(); conn != nil; conn = f.takeDelayed() {
		conn.Flush()
	}
}

// takeDelayed removes and returns one of the delayed connections, or nil.
func (f *replyFlusher) takeDelayed() (conn platform.Conn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if last := len(f.delayed) - 1; last >= 0 {
		conn, f.delayed[last] = f.delayed[last], nil
		f.delayed = f.delayed[:last]
	}
	return conn
}
