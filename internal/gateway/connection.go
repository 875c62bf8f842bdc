package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// connectionPhase is the stage in the life of a connection. It only increases.
type connectionPhase uint8

const (
	phaseNew       connectionPhase = iota // The connection has had no turn.
	phaseOpen                             // Commands are read.
	phaseAnswering                        // The input has ended, and some commands are not answered.
	phaseFlushing                         // Every reply is encoded, and some are in the backlog.
	phaseLingering                        // The FIN is sent, and input is discarded.
	phaseClosed
)

// connection is the state of one client. It has no goroutine: the dispatcher gives it a turn for its events, in which
// it does all work that is possible without blocking.
type connection struct {
	server       *Server
	accepted     *net.TCPConn // It is open only until the handshake ends.
	descriptor   int
	events       atomic.Uint32
	isPeerClosed atomic.Bool // A FIN or a reset has arrived, or the phase is phaseClosed.
	lastPollTime atomic.Int64
	// polledEmptyTime precedes the input that the dispatcher has seen since the last turn. It is 0 without such input.
	polledEmptyTime atomic.Uint64

	// Only the current turn uses the remaining fields, apart from their atomic members.
	stream        *rawsocket.Stream
	phase         connectionPhase
	now           time.Duration // The start of the turn.
	retryTimer    *time.Timer
	retryTime     time.Duration
	lingerEndTime time.Duration
	delayed       delayedInput
	throttle      throttle
	receiver
	scheduler
	responder
	session session
}

// newConnection takes the earliest moment at which the client may have connected.
func newConnection(server *Server, accepted *net.TCPConn, id uint64, arrival arrivalBound) *connection {
	socket := handshakeSocket{Conn: accepted, pauses: &server.pauses}
	c := &connection{
		server:   server,
		accepted: accepted,
		stream:   rawsocket.NewStream(socket, server.config.MaxOutputBytes+2*chunkBytes),
		delayed:  delayedInput{pauseCount: arrival.pauseCount},
	}
	c.arrivals.recordEmptySocket(arrival.earliestTime)
	c.throttle.bucket, c.throttle.wakeup = &server.throttledTokens, c
	c.events.Store(eventScheduled)
	c.session = session{
		server: server, id: id, remoteAddress: accepted.RemoteAddr(), localAddress: accepted.LocalAddr(),
		abortConnection: c.abort,
	}
	c.session.handshakeTimer = time.AfterFunc(server.config.HandshakeTimeout, c.session.abortConnection)
	return c
}

// start runs the TLS handshake, which blocks, and passes the connection to the dispatcher. Without TLS, socket is nil.
func (c *connection) start(socket *limitedSocket) {
	err := c.runHandshake(socket)
	if err != nil {
		c.server.authenticationFailureCount.Add(1)
		c.server.logWarning("TLS handshake failed", c.session.remoteAddress, err)
		c.closeAccepted()
		return
	}
	c.descriptor, err = rawsocket.Detach(c.accepted)
	if err != nil {
		if !errors.Is(err, net.ErrClosed) {
			c.server.logWarning("accept failed", c.session.remoteAddress, err)
		}
		c.closeAccepted()
		return
	}
	c.stream.SetDescriptor(uintptr(c.descriptor))
	c.stream.RecordArrivalTimes()
	if c.session.isAuthenticated {
		c.session.handshakeTimer.Stop()
	}
	c.server.dispatcher.addConnection(c)
}

func (c *connection) runHandshake(socket *limitedSocket) error {
	if socket == nil {
		return c.session.startSession(tls.ConnectionState{})
	}
	defer socket.releaseSlot()
	if socket.isClosed() {
		_ = c.accepted.Close() // This saves the separate FIN of closeAccepted, which nobody would read.
		return errHandshakeAbandoned
	}
	wrapTLS := func(inner net.Conn) *tls.Conn {
		socket.Conn = inner
		return tls.Server(socket, c.server.config.TLS)
	}
	state, err := c.stream.Handshake(context.Background(), wrapTLS)
	if err != nil {
		return err
	}
	return c.session.startSession(state)
}

// abort closes the connection and discards its pending replies. Any goroutine may call it.
func (c *connection) abort() {
	_ = c.accepted.Close() // This ends a handshake. Afterwards it has no effect.
	c.notify(eventAbort)
}

// stopReceiving closes the connection once the commands that have started are answered. Any goroutine may call it.
func (c *connection) stopReceiving() {
	_ = c.accepted.Close()
	c.notify(eventStop)
}

// notify makes sure that a later turn receives events. Any goroutine may call it.
func (c *connection) notify(events eventSet) {
	if c.addEvents(events) {
		c.server.dispatcher.enqueueConnection(c)
	}
}

func (c *connection) addPolledEvents(events eventSet, emptyTime uint64) (needsTurn bool) {
	if events&(eventReadable|eventPeerClosed) != 0 {
		c.polledEmptyTime.CompareAndSwap(0, emptyTime)
	}
	return c.addEvents(events)
}

func (c *connection) addEvents(events eventSet) (needsTurn bool) {
	return c.events.Or(events|eventScheduled)&eventScheduled == 0
}

// runTurn handles the current events. Later ones wait for the next iteration, so that no connection delays the others.
func (c *connection) runTurn() {
	c.applyEvents(c.events.Swap(eventScheduled))
	c.applyResults()
	c.sendReplies()
	if c.receiveCommands() {
		c.sendReplies()
	}
	c.advanceClosing()
	c.checkTimeouts()
	if c.phase == phaseClosed && c.callCount == 0 {
		c.releaseMemory()
	}
	if !c.events.CompareAndSwap(eventScheduled, 0) {
		c.server.dispatcher.enqueueConnection(c)
	}
}

func (c *connection) applyEvents(events eventSet) {
	if c.phase == phaseClosed {
		return
	}
	var pauseCount uint64
	c.now, pauseCount = c.server.pauses.observeTime()
	if pauseCount != c.delayed.pauseCount {
		// A client cannot send the commands that it has queued until its handshake ends.
		wasInHandshake := c.phase == phaseNew && c.server.config.TLS != nil
		mayHaveBlocked := c.delayed.mayHaveBlocked || wasInHandshake
		c.delayed = delayedInput{pauseCount: pauseCount, isActive: true, mayHaveBlocked: mayHaveBlocked}
	}
	if events&eventUrgentData != 0 {
		c.stream.MarkUrgentData()
	}
	if events&eventPeerClosed != 0 {
		c.isPeerClosed.Store(true)
	}
	if emptyTime := c.polledEmptyTime.Swap(0); emptyTime != 0 && !c.isReadable {
		c.arrivals.recordEmptySocket(emptyTime)
		events |= eventReadable
	}
	// The TLS handshake may have read the first commands, for which the socket then raises no event.
	if events&(eventReadable|eventPeerClosed) != 0 || c.delayed.isActive || c.phase == phaseNew {
		c.isReadable = true
		c.stream.MarkReadable(c.isPeerClosed.Load())
	}
	if c.phase == phaseNew {
		c.phase = phaseOpen
		if err := c.server.dispatcher.poller.addSocket(c.descriptor); err != nil {
			c.closeWithWarning(err)
		}
	}
	if events&eventStop != 0 {
		c.phase = max(c.phase, phaseAnswering)
	}
	if events&eventAbort != 0 {
		c.close()
	}
}

// scheduleRetry gives the connection another turn within retryInterval.
func (c *connection) scheduleRetry() {
	if c.now < c.retryTime {
		return
	}
	c.retryTime = c.now + retryInterval
	if c.retryTimer == nil {
		c.retryTimer = time.AfterFunc(retryInterval, func() { c.notify(eventProgress) })
	} else {
		c.retryTimer.Reset(retryInterval)
	}
}

// waitForMemory follows a failed reservation, and reports whether the connection repeats it in a later turn.
// waitStartTime is the time of the first failure, which the caller resets to 0 after a success.
func (c *connection) waitForMemory(waitStartTime *time.Duration) bool {
	if *waitStartTime == 0 {
		*waitStartTime = c.now
	}
	c.scheduleRetry()
	return c.now-*waitStartTime < c.server.config.Timeout
}
