// Package platform abstracts the clock, the scheduler and the network, so that the simulator runs the production
// protocol code deterministically.
//
// Code that runs on a Runtime follows three rules. It starts goroutines only with Runtime.Go. It blocks only in
// Signal.Wait or in file I/O, and never while it holds a sync.Mutex. Its behavior does not depend on map iteration
// order, the time package's clock or a global random source.
package platform

import (
	"errors"
	"math"
	"time"
)

// NoTimeout makes Signal.Wait block until a notification.
const NoTimeout time.Duration = math.MaxInt64

// TimerSlack is the error of a wait that is not worth arming a timer, which takes about 16 us on a virtual machine.
const TimerSlack = 50 * time.Microsecond

// Runtime provides time, randomness and concurrency to one process.
type Runtime interface {
	// Now returns the monotonic time since an arbitrary origin. It is positive.
	Now() time.Duration
	// WallClock returns the time of day in nanoseconds since the Unix epoch. It may jump in either direction.
	WallClock() uint64
	// Random returns 64 uniformly distributed bits, suitable for secrets in production.
	Random() uint64
	// Go runs task concurrently.
	Go(task func())
	// NewSignal returns a Signal with no pending notification.
	NewSignal() Signal
	// Yield lets the other tasks of the process run, also those whose input has just arrived. The caller holds no
	// mutex, and must not depend on any of them running.
	Yield()
}

// Signal is a binary semaphore with at most one waiter at a time.
type Signal interface {
	// Notify wakes the current or next Wait. It never blocks and may be called with a mutex held.
	Notify()
	// Wait consumes a notification and returns true, or returns false after timeout.
	Wait(timeout time.Duration) bool
}

// Sleep blocks the calling task for duration.
func Sleep(runtime Runtime, duration time.Duration) { runtime.NewSignal().Wait(duration) }

// ErrConnectionRefused is matched by the error of Handler.HandleClose when no process listens on the dialed address.
var ErrConnectionRefused = errors.New("connection refused")

// Network opens connections that carry frames.
type Network interface {
	// Dial returns at once. Frames sent before the connection is established are queued, and a failure to connect is
	// reported to handler.HandleClose.
	Dial(address string, handler Handler) Conn
}

// Conn is one end of a connection. Its methods never block and never call the Handler synchronously.
type Conn interface {
	// Send copies header and body into the queue as one frame. It returns false, and drops the frame, if the queue
	// is full. A closed connection may accept frames, because HandleClose reports their loss with its cause.
	Send(header, body []byte) bool
	// Flush starts the transmission of the queued frames.
	Flush()
	// Close discards the queue and closes the connection.
	Close()
	// Role returns the authenticated role of the other end.
	Role() Role
}

// AcknowledgedConn is a Conn that can tell a paused process at the other end from a failed network.
type AcknowledgedConn interface {
	Conn
	// IsAcknowledged reports whether the host at the other end has received every flushed byte.
	IsAcknowledged() bool
}

// RetransmittingConn is a Conn that can tell when its packets do not arrive.
type RetransmittingConn interface {
	Conn
	// IsDialing reports whether the other host has yet to accept the connection.
	IsDialing() bool
	// IsInBackoff reports whether so many packets in a row were lost that the next attempt is later than that of a new
	// connection would be.
	IsInBackoff() bool
}

// MeteredConn is a Conn that can tell a slow transmission of large frames from one that has stopped.
type MeteredConn interface {
	Conn
	// MeasureStall returns the time since a part of a large frame last arrived or a part of the pending output was last
	// acknowledged, or NoTimeout. It detects the latter only between two calls.
	MeasureStall() time.Duration
}

// TimedConn is a Conn that knows for how long its input has waited in the kernel.
type TimedConn interface {
	Conn
	// MeasureInputDelay returns, during Handler.HandleFrame, at most the time since the frame reached this host.
	MeasureInputDelay() time.Duration
}

// BoundedConn is a Conn that predicts the result of Send, so that a large frame is not built in vain.
type BoundedConn interface {
	Conn
	// CanSend reports whether the queue would now accept a frame of frameBytes.
	CanSend(frameBytes int) bool
}

// Handler receives the events of connections. Calls for one Conn are sequential, and must not wait on a Signal.
type Handler interface {
	// HandleFrame processes frame, which is valid only during the call. An error closes conn. Frames that it sends
	// on conn are flushed without a call to Flush.
	HandleFrame(conn Conn, frame []byte) error
	// HandleClose is the last call for conn.
	HandleClose(conn Conn, cause error)
}

// BatchHandler is a Handler that acts once for all frames of a read. It flushes the frames that it sends itself.
type BatchHandler interface {
	Handler
	// HandleBatchEnd follows the calls of HandleFrame for one read, of which there may be none.
	HandleBatchEnd(conn Conn)
}

// EndBatch is called by the implementation of conn when it has passed the frames of one read to handler.
func EndBatch(conn Conn, handler Handler) {
	if batchHandler, isBatchHandler := handler.(BatchHandler); isBatchHandler {
		batchHandler.HandleBatchEnd(conn)
	} else {
		conn.Flush()
	}
}

// Role limits what the other end of a connection may request. Each role includes the rights of the lower ones.
type Role uint8

// Roles in order of increasing rights. A connection without TLS has RoleAdmin.
const (
	RoleClient Role = iota + 1
	RoleNode
	RoleAdmin
)

// String returns the name of the role as it appears in certificates.
func (r Role) String() string { return [...]string{"none", "client", "node", "admin"}[r] }

// ReadUnixMicroseconds returns the wall clock of runtime in the unit of tags and timestamps.
func ReadUnixMicroseconds(runtime Runtime) uint64 {
	return runtime.WallClock() / uint64(time.Microsecond)
}

// AddJitter returns a random duration from half of duration to one and a half times duration, which must be positive.
func AddJitter(runtime Runtime, duration time.Duration) time.Duration {
	return duration/2 + time.Duration(runtime.Random()%uint64(duration))
}
