package gateway

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/poller"
	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// acceptQueue tracks since when the connections of a listener may have waited to be accepted (R24). The time of
// the accept would not do as the start of a connection:
//  1. The gateway stalls. The kernel completes a client's connection, and receives its SET a old.
//  2. The client times out, closes, and completes SET a new elsewhere.
//  3. The gateway accepts the connection, and SET a old looks newer than that write.
type acceptQueue struct {
	listener   syscall.RawConn
	descriptor int
	// wakeups holds a time at which the queue had no new connection. If several are sent, it keeps the earliest.
	wakeups chan uint64
	// lastEmpty is the last time at which the queue is known to have been empty. Only the accept loop uses it.
	lastEmpty delayed.Bound
}

func newAcceptQueue(listener *net.TCPListener, listenTime time.Time) (*acceptQueue, error) {
	raw, err := listener.SyscallConn()
	if err != nil {
		return nil, err
	}
	lastEmpty := delayed.Bound{EarliestTime: uint64(listenTime.UnixMicro())}
	return &acceptQueue{listener: raw, wakeups: make(chan uint64, 1), lastEmpty: lastEmpty}, nil
}

// addToPoller makes sockets report each new connection.
func (q *acceptQueue) addToPoller(sockets *poller.Poller) (err error) {
	controlErr := q.listener.Control(func(descriptor uintptr) {
		q.descriptor = int(descriptor)
		err = sockets.AddSocket(q.descriptor)
	})
	return errors.Join(controlErr, err)
}

// wakeAcceptLoop makes waitForConnection examine the queue. emptyTime is 0 if the caller has not polled the listener.
func (q *acceptQueue) wakeAcceptLoop(emptyTime uint64) {
	select {
	case q.wakeups <- emptyTime:
	default:
	}
}

// waitForConnection returns when the queue has a connection, which arrived after the result, or the listener is closed.
func (q *acceptQueue) waitForConnection(monitor *delayed.Monitor) delayed.Bound {
	for {
		_, pauseCount := monitor.ObserveTime()
		checkTime := readWallClock()
		if !q.isEmpty() {
			return q.lastEmpty
		}
		q.lastEmpty = delayed.Bound{EarliestTime: max(checkTime, <-q.wakeups), PauseCount: pauseCount}
	}
}

func (q *acceptQueue) isEmpty() (isEmpty bool) {
	// Control fails only for a closed listener, which the next accept reports.
	_ = q.listener.Control(func(descriptor uintptr) { isEmpty = !rawsocket.HasPollEvent(int(descriptor), unix.POLLIN) })
	return isEmpty
}
