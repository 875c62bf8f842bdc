package gateway

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// maxQueuedBatchCount is the number of unanswered batches at which a connection stops reading.
	maxQueuedBatchCount = 8
	// maxBatchLength is the number of commands or accesses at which a batch is submitted without waiting for more.
	maxBatchLength = 2048
)

var (
	authenticatedLimits = resp.Limits{
		MaxArgumentCount: register.MaxNamesPerRequest,
		MaxArgumentBytes: register.MaxValueBytes,
		MaxCommandBytes:  10 << 20, // Enough for MaxNamesPerRequest names of MaxNameBytes.
	}
	unauthenticatedLimits = resp.Limits{MaxArgumentCount: 64, MaxArgumentBytes: MaxPasswordBytes, MaxCommandBytes: 16 << 10}
)

// input is the parsing state. A connection holds one only while it parses or has an incomplete command.
type input struct {
	parser     resp.Parser
	incomplete bytes.Buffer
}

var inputPool pool[input]

// connection is the state of one client.
type connection struct {
	server                      *Server
	id                          uint64
	remoteAddress, localAddress net.Addr
	socket                      *socket
	stream                      net.Conn // socket, or TLS over it.
	handshakeTimer              *time.Timer
	scheduler                   scheduler
	batches                     chan *batch // From the receiver to the responder.
	unansweredBatches           sync.WaitGroup
	responderMutex              sync.Mutex
	hasResponder                bool

	// Only the receiver uses the remaining fields.
	input       *input
	openBatch   *batch
	currentSpec *commandSpec // addCommand moves it into the command.
	session
}

func newConnection(server *Server, conn *net.TCPConn, id uint64) *connection {
	config := &server.config
	socket := newSocket(conn, &server.outputBudget)
	return &connection{
		server:         server,
		id:             id,
		remoteAddress:  conn.RemoteAddr(),
		localAddress:   conn.LocalAddr(),
		socket:         socket,
		stream:         socket,
		handshakeTimer: time.AfterFunc(config.HandshakeTimeout, socket.abort),
		scheduler: scheduler{
			backend:     config.Backend,
			timeout:     config.Timeout,
			isAbandoned: socket.checkDisconnected,
			progress:    platform.System{}.NewSignal(),
		},
		batches: make(chan *batch, maxQueuedBatchCount-1), // The responder holds one more.
	}
}

// start runs the TLS handshake and then starts a new goroutine, which does not inherit the handshake's large stack.
func (c *connection) start() {
	var state tls.ConnectionState
	var err error
	if c.server.config.TLS != nil {
		stream := tls.Server(c.socket, c.server.config.TLS)
		c.stream = stream
		err = stream.Handshake()
		state = stream.ConnectionState()
	}
	if err == nil {
		err = c.startSession(state)
	}
	if err != nil {
		c.server.authenticationFailureCount.Add(1)
		c.server.logWarning("TLS handshake failed", c.remoteAddress, err)
		c.close()
		return
	}
	if c.isAuthenticated {
		c.handshakeTimer.Stop()
	}
	go c.receiveCommands()
}

// abort closes the connection and discards its pending replies. Any goroutine may call it.
func (c *connection) abort() { c.socket.abort() }

// runBlocking adds the result of task as the reply of the current command. The task may block. It runs after all
// earlier commands of the connection have ended and before any later one starts.
func (c *connection) runBlocking(task func() (reply []byte, err error)) {
	c.submitBatch()
	c.unansweredBatches.Wait()
	if reply, err := task(); err != nil {
		c.addError(err)
	} else {
		c.addReply(reply)
	}
}

func (c *connection) close() {
	_ = c.stream.Close() // No caller can act on a failure to close.
	c.handshakeTimer.Stop()
	c.server.removeConnection(c)
}

// receiveCommands is the receiver goroutine.
func (c *connection) receiveCommands() {
	if c.server.config.TLS != nil {
		c.socket.receiveDecrypted(c.stream, c.consumeInput)
	} else {
		c.socket.receive(c.consumeInput)
	}
	c.queueBatch(nil)
	c.scheduler.progress.Notify()
}

// consumeInput submits the commands that data completes, and reports whether the connection accepts more.
func (c *connection) consumeInput(data []byte) bool {
	if c.input == nil {
		c.input = inputPool.get()
	}
	incomplete := &c.input.incomplete
	if incomplete.Len() == 0 {
		incomplete.Write(data[c.parseCommands(data):])
	} else {
		incomplete.Write(data)
		incomplete.Next(c.parseCommands(incomplete.Bytes()))
	}
	if incomplete.Len() == 0 && c.input.parser.IsIdle() {
		if incomplete.Cap() <= maxPooledBytes {
			inputPool.put(c.input)
		}
		c.input = nil
	}
	c.submitBatch()
	return !c.isQuitting
}

// parseCommands handles the complete commands of data and returns their size.
func (c *connection) parseCommands(data []byte) (offset int) {
	for offset < len(data) && !c.isQuitting && !c.socket.isAborted.Load() {
		limits := &unauthenticatedLimits
		if c.isAuthenticated {
			limits = &authenticatedLimits
		}
		arguments, consumedBytes, err := c.input.parser.Parse(data[offset:], limits)
		offset += consumedBytes
		switch {
		case len(arguments) > 0:
			c.handleCommand(arguments[0], arguments[1:])
		case err != nil:
			c.handleParseError(err)
		case consumedBytes == 0:
			return offset
		}
	}
	return offset
}

func (c *connection) handleParseError(err error) {
	if errors.Is(err, resp.ErrProtocol) {
		c.server.protocolErrorCount.Add(1)
		c.server.logWarning("closing connection", c.socket.RemoteAddr(), err)
		c.isQuitting = true
	} else if !c.isAuthenticated {
		err = errNotAuthenticated
	}
	c.addError(err)
}

// getOpenBatch returns the batch that receives the next command.
func (c *connection) getOpenBatch() *batch {
	if c.openBatch == nil {
		c.openBatch = batchPool.get()
		c.openBatch.readTime = platform.System{}.Now()
		c.openBatch.deadline = c.scheduler.computeDeadline()
	}
	return c.openBatch
}

// addCommand appends a command whose accesses are already in the open batch.
func (c *connection) addCommand(added command) {
	open := c.getOpenBatch()
	added.spec, c.currentSpec = c.currentSpec, nil
	open.commands = append(open.commands, added)
	if max(len(open.commands), len(open.accesses)) >= maxBatchLength || len(added.encodedReply) > maxSmallValueBytes {
		c.submitBatch()
	}
}

func (c *connection) addReply(encoded []byte) {
	c.addCommand(command{reply: replyEncoded, encodedReply: c.getOpenBatch().retainValue(encoded)})
}

func (c *connection) addError(err error) { c.addReply(c.server.appendError(nil, err, false)) }

// submitBatch passes the open batch to the responder and the scheduler.
func (c *connection) submitBatch() {
	submitted := c.openBatch
	if submitted == nil {
		return
	}
	c.openBatch = nil
	hasAccesses := len(submitted.accesses) > 0 // The responder may release a batch without accesses at once.
	c.unansweredBatches.Add(1)
	c.queueBatch(submitted)
	if hasAccesses {
		c.scheduler.scheduleBatch(submitted)
	} else {
		c.scheduler.progress.Notify()
	}
}
