package delayed

import (
	"sync/atomic"
	"time"
)

// Socket is what the kernel knows about a client's TCP connection. Any goroutine may call its methods, also after the
// connection is closed.
type Socket interface {
	// PollClose reports whether a FIN or a reset has arrived, even behind unread input.
	PollClose() bool
	// CountUnreadBytes returns the size of the input that has arrived and is not read.
	CountUnreadBytes() int
	// ReadSegmentCounters returns the current counters.
	ReadSegmentCounters() SegmentCounters
}

// Tracker follows the input of one connection. It bounds the time at which the client sent each byte, and knows whether
// a close can be hidden.
//
// The caller serves the connection in turns, which never overlap and each start with BeginTurn. Only a turn may call
// the methods, unless they say otherwise. A Check reads the atomic fields from another goroutine.
type Tracker struct {
	monitor *Monitor
	socket  Socket
	id      uint64        // id identifies the connection in the versionCache, and is not 0.
	now     time.Duration // now is the start of the current turn.

	emptyTime      uint64 // emptyTime is the last time at which the socket is known to have had no input.
	invocationTime uint64 // invocationTime is that of the latest Stamp.
	paused         pausedInput
	flowControl    flowControlPeriod
	// stallEndTime is the wall clock at the first late read of the last stall that may have blocked the sender.
	stallEndTime uint64
	backlog      backlog // backlog is valid while hasBacklog is true.
	saturation   saturationDetector

	isClosed   atomic.Bool
	hasBacklog atomic.Bool
	// lastPollTime is the time at which checkClosed last asked the kernel.
	lastPollTime atomicTime
	// lateInputEndTime is the time until which a FIN may follow input that the gateway has read late.
	lateInputEndTime atomicTime
	// stalledInputEndTime is lateInputEndTime for the reads that were over minStallTime late.
	stalledInputEndTime atomicTime
	// lastWaitTime is the last turn in which a write waited for a close, and so delayed all input read until then.
	lastWaitTime atomicTime
}

// Init prepares a zero Tracker. id is unique in the gateway, and not 0. connected bounds the time at which the client
// connected, because it can send before the connection is accepted.
func (t *Tracker) Init(monitor *Monitor, socket Socket, id uint64, connected Bound) {
	t.monitor, t.socket, t.id = monitor, socket, id
	t.emptyTime, t.paused.pauseCount = connected.EarliestTime, connected.PauseCount
}

// BeginTurn returns the time of the turn. queuedBytes is the input that the caller has read and not passed to its
// parser. followsHandshake is true in the first turn of a TLS connection.
func (t *Tracker) BeginTurn(queuedBytes int, followsHandshake bool) time.Duration {
	var pauseCount uint64
	t.now, pauseCount = t.monitor.ObserveTime()
	t.paused.recordPauseCount(pauseCount, queuedBytes, followsHandshake)
	return t.now
}

// IsCatchingUp reports whether the client may still hold input that a pause or a backlog has delayed. Silence ends that
// state, so the caller keeps giving turns to the connection, and reads the socket in each even without an event.
func (t *Tracker) IsCatchingUp() bool { return t.paused.isActive || t.hasBacklog.Load() }

// atomicTime is a monotonic time that any goroutine may read.
type atomicTime struct{ nanoseconds atomic.Int64 }

func (a *atomicTime) load() time.Duration { return time.Duration(a.nanoseconds.Load()) }

func (a *atomicTime) store(value time.Duration) { a.nanoseconds.Store(int64(value)) }

// extendTo must not run concurrently with another update.
func (a *atomicTime) extendTo(value time.Duration) { a.store(max(a.load(), value)) }
