package gateway

import (
	"errors"
	"net"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/fairshare"
	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/platform"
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

// connection owns the socket and the phase of one client, and runs its other parts in order. It has no goroutine: the
// dispatcher gives it a turn for its events, in which it does all work that is possible without blocking.
//
// The parts are values, so that a connection is one allocation. Each has pointers to the parts that it uses, and none
// calls the connection. Only the current turn uses them, apart from the members that are documented otherwise.
type connection struct {
	server        *Server
	accepted      *net.TCPConn // accepted is open only until the handshake ends.
	phase         connectionPhase
	lingerEndTime time.Duration
	isPostponed   bool // isPostponed is true while the due turn has missed a bulkSlice.

	// A command passes through these parts in order.
	receiver  receiver
	executor  executor
	scheduler scheduler
	responder responder

	// Several of those use each of these parts.
	notifier  notifier
	clock     turnClock
	socket    clientSocket
	throttle  throttle
	admission admission
	batches   batchQueue
	results   resultMeter
	session   session
}

// newConnection takes the earliest moment at which the client may have connected.
func newConnection(server *Server, accepted *net.TCPConn, id uint64, connected delayed.Bound) *connection {
	c := &connection{server: server, accepted: accepted}
	c.linkParts()
	c.socket.stream = rawsocket.NewStream(handshakeSocket{Conn: accepted, monitor: server.monitor},
		server.config.MaxOutputBytes+2*chunkBytes)
	c.socket.tracker.Init(server.monitor, &c.socket, id, connected)
	c.session = session{
		server: server, id: id, remoteAddress: accepted.RemoteAddr(), localAddress: accepted.LocalAddr(),
		abortConnection: c.abort, notifier: &c.notifier,
	}
	c.session.handshakeTimer = time.AfterFunc(server.config.HandshakeTimeout, c.session.abortConnection)
	return c
}

// linkParts gives each part its dependencies. It sets eventScheduled, so no event causes a turn before the first one.
func (c *connection) linkParts() {
	server, budgets, tracker := c.server, c.server.budgets, &c.socket.tracker
	c.notifier = notifier{dispatcher: server.dispatcher, owner: c}
	c.notifier.addEvents(eventScheduled)
	c.clock = turnClock{notifier: &c.notifier, timeout: server.config.Timeout}
	c.throttle = throttle{bucket: &server.throttledTokens, notifier: &c.notifier}
	c.admission = admission{
		clock: &c.clock, timing: &c.receiver.timing, reader: &c.receiver.reader, results: &c.results,
		session: &c.session, client: fairshare.Client{Limiter: server.dispatcher.limiter, Waker: &c.notifier},
	}
	c.results = resultMeter{budget: &budgets.results}
	c.receiver = receiver{
		budget: &budgets.input, notifier: &c.notifier, clock: &c.clock, tracker: tracker, executor: &c.executor,
		reader: socketReader{budget: &budgets.input, socket: &c.socket, slice: &server.dispatcher.slice},
	}
	c.executor = executor{server: server, notifier: &c.notifier, session: &c.session, builder: batchBuilder{
		budgets: budgets, clock: &c.clock, timing: &c.receiver.timing, tracker: tracker, throttle: &c.throttle,
		admission: &c.admission, batches: &c.batches, scheduler: &c.scheduler,
	}}
	c.scheduler = scheduler{
		clock: &c.clock, throttle: &c.throttle, batches: &c.batches, results: &c.results,
		calls: callSet{
			server: server, notifier: &c.notifier, tracker: tracker, throttle: &c.throttle, results: &c.results,
			writer: coordinator.NewWriter(platform.System{}.Random()),
		},
	}
	c.responder = responder{
		server: server, notifier: &c.notifier, clock: &c.clock, socket: &c.socket, session: &c.session,
		throttle: &c.throttle, admission: &c.admission, batches: &c.batches, results: &c.results,
		scheduler: &c.scheduler,
	}
}

// abort closes the connection and discards its pending replies. Any goroutine may call it.
func (c *connection) abort() {
	_ = c.accepted.Close() // This ends a handshake. Afterwards it has no effect.
	c.notifier.notify(eventAbort)
}

// stopReceiving closes the connection once the commands that it has read are answered. Any goroutine may call it.
func (c *connection) stopReceiving() {
	_ = c.accepted.Close()
	c.notifier.notify(eventStop)
}

// runTurn handles the current events. Later ones wait for the next iteration, so that no connection delays the others.
func (c *connection) runTurn() {
	events, emptyTime := c.notifier.beginTurn()
	c.executor.isDelivery = events&eventDelivery != 0
	if c.phase != phaseClosed {
		c.socket.stream.Prefetch(events&eventReadable != 0, c.batches.count > 0)
		c.applyEvents(events, emptyTime)
	}
	if c.phase != phaseClosed {
		c.scheduler.applyResults()
		c.sendReplies()
	}
	if c.phase != phaseClosed && c.receiveCommands() {
		c.sendReplies()
	}
	if c.phase != phaseClosed {
		c.scheduler.startDeferredWrites()
		c.admission.scheduleExpiry()
	}
	if c.session.subscriber != nil {
		c.serveSubscriptions()
	}
	c.advanceClosing()
	c.checkTimeouts()
	if c.phase == phaseClosed && c.scheduler.discardResults() && !c.executor.isBlockingTaskRunning() {
		c.releaseMemory()
	}
	c.notifier.endTurn()
}

func (c *connection) applyEvents(events eventSet, emptyTime uint64) {
	followsHandshake := c.phase == phaseNew && c.server.config.TLS != nil
	c.clock.now = c.socket.tracker.BeginTurn(c.receiver.reader.queuedBytes, followsHandshake)
	if c.phase == phaseNew {
		// The TLS handshake may have read the first commands, for which the socket then raises no event.
		events |= eventReadable
	}
	c.receiver.reader.applyEvents(events, emptyTime)
	if c.phase == phaseNew {
		c.phase = phaseOpen
		if err := c.server.dispatcher.poller.AddSocket(c.socket.descriptor); err != nil {
			c.closeWithWarning(err)
		}
	}
	if events&eventStop != 0 {
		c.receiver.reader.isStopped, c.clock.stopTime = true, c.clock.now+maxDrainStartDelay
	}
	if events&eventAbort != 0 {
		c.close()
	}
}

// receiveCommands submits the commands of at most one segment, and reports whether it has added a batch.
func (c *connection) receiveCommands() bool {
	previousBatchCount := c.batches.count
	c.executor.finishBlockingTask()
	if c.phase == phaseOpen && (c.receiver.receiveCommands() || c.session.isQuitting) {
		c.phase = phaseAnswering
	}
	if c.phase == phaseAnswering {
		c.receiver.skipInput()
	}
	if c.batches.count == 0 {
		c.executor.startBlockingTask()
	}
	return c.batches.count > previousBatchCount
}

func (c *connection) sendReplies() {
	previousBatchCount := c.batches.count
	switch err := c.responder.sendReplies(); {
	case errors.Is(err, errReplyTruncated):
		c.closeWithWarning(err)
	case err != nil:
		c.close()
	case c.batches.count < previousBatchCount && (c.receiver.hasPendingInput() || c.executor.hasBlockingTask()):
		c.notifier.notify(eventProgress) // The next command may have waited for the answered batches.
	}
}
