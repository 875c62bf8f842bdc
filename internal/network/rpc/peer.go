// Package rpc sends requests to nodes: it keeps connections open, and matches control replies to their calls.
package rpc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	// minSilenceTimeout closes a connection whose requests get no reply. A new connection recovers from a partition
	// sooner than TCP's retransmission backoff would.
	minSilenceTimeout = 3 * time.Second
	// maxSilenceTimeout applies to the connections that replace a silent one. It leaves time for a slow handshake. The
	// resolution of a host name may take longer, because transport.Dialer continues it across connections.
	maxSilenceTimeout = 6 * time.Second
	// pausedSilenceTimeout applies while the other host acknowledges the requests. If paused nodes lost their
	// connections, all the TLS handshakes at their resumption would stall a gateway for 3 ms per node.
	pausedSilenceTimeout = 15 * time.Second
	// An address may denote another process than it did at the dial, as when a host name was resolved from a stale
	// record. A connection is replaced if it reaches another node or an empty one after misdirectedLifetime, or a
	// member that does not serve, such as a retired one, after notServingLifetime. Each served query or store restarts
	// both, because a relay's connection carries the refusals of one node together with the replies of the others.
	misdirectedLifetime = time.Second
	notServingLifetime  = 15 * time.Second
)

// ErrTimeout is matched by the error of a call that got no reply in time.
var ErrTimeout = errors.New("no reply")

// Listener receives the replies to the frames of Peer.Send. Its methods are called with no lock of the Peer held.
type Listener interface {
	// HandleReply processes a query or store reply. frame has a valid header, and is valid only during the call.
	HandleReply(frame []byte)
	// HandleDisconnect reports that requests sent so far may never be answered.
	HandleDisconnect()
}

// Peer is a connection to one address that is opened on demand. It is safe for concurrent use.
type Peer struct {
	runtime  platform.Runtime
	network  platform.Network
	listener Listener
	// onRebuilt is Pool.OnRebuilt.
	onRebuilt func()

	mutex            sync.Mutex
	address          string
	conn             platform.Conn
	discardedConn    platform.Conn // It was idle or has been replaced, so its HandleClose is not reported.
	standby          *standby
	isClosed         bool
	confirmationTime time.Duration // The time of the dial, or of the last query or store that a node served.
	needsRedial      bool          // The next request replaces conn, unless a call is using it.
	lastError        error
	redialTime       time.Duration
	redialDelay      time.Duration
	lastSendTime     time.Duration
	silenceStartTime time.Duration // The time of the first request since the last reply, or 0.
	silenceTimeout   time.Duration
	acknowledgedTime time.Duration // The last time at which the other host was known to have every request.
	lastCallID       uint64
	calls            []*call
	header           []byte // It is reusable memory.

	// The first maxTransferCount of transfers may be sent.
	transfers         []*call
	lastBulkReplyTime time.Duration
}

type call struct {
	id     uint64
	signal platform.Signal
	header wire.ReplyHeader
	body   []byte
	err    error
}

// NewPeer returns a Peer without a connection. listener may be nil if Send is not used.
func NewPeer(runtime platform.Runtime, network platform.Network, address string, listener Listener) *Peer {
	return &Peer{
		runtime: runtime, network: network, address: address, listener: listener, silenceTimeout: minSilenceTimeout,
	}
}

// SetAddress closes the connection if address differs from the current one.
func (p *Peer) SetAddress(address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if address != p.address {
		p.disconnect(fmt.Errorf("member moved to %s", address))
		p.address, p.redialTime, p.lastError = address, 0, nil
	}
}

// Send queues a query or store for the next Flush. It returns false if the frame was dropped, because the queue is
// full or the last connection failed too recently to dial again.
func (p *Peer) Send(header wire.RequestHeader, body []byte, now time.Duration) bool {
	return p.SendWithTable(header, nil, body, now)
}

// SendWithTable is Send for a body that consists of table and bodies, as that of a host frame does.
func (p *Peer) SendWithTable(header wire.RequestHeader, table, bodies []byte, now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return (p.conn != nil || now >= p.redialTime) && p.send(header, table, bodies, now)
}

func (p *Peer) send(header wire.RequestHeader, table, body []byte, now time.Duration) bool {
	if p.isClosed {
		return false
	}
	if p.silenceStartTime != 0 && p.isSilenceTooLong(now) {
		p.disconnect(fmt.Errorf("%w within %v", ErrTimeout, p.silenceTimeout))
		p.silenceTimeout = maxSilenceTimeout
	}
	if p.needsRedial && len(p.calls) == 0 {
		p.disconnect(nil)
	}
	if p.conn == nil {
		p.conn, p.confirmationTime = p.network.Dial(p.address, p), now
	}
	p.lastSendTime = now
	if p.silenceStartTime == 0 {
		p.silenceStartTime = now
	}
	p.header = append(header.Append(p.header[:0]), table...)
	return p.conn.Send(p.header, body)
}

// isSilenceTooLong starts to ask the connection after half of the timeout, because a recent request may be
// unacknowledged at any one time.
func (p *Peer) isSilenceTooLong(now time.Duration) bool {
	silence := now - p.silenceStartTime
	if silence <= p.silenceTimeout/2 {
		return false
	}
	if conn, isSupported := p.conn.(platform.AcknowledgedConn); isSupported && conn.IsAcknowledged() {
		p.acknowledgedTime = now
	}
	startTime := max(p.silenceStartTime, p.getProgressTime(now))
	return now-startTime > pausedSilenceTimeout || now-max(startTime, p.acknowledgedTime) > p.silenceTimeout
}

// GetProgressTime returns the last time at which the connection transmitted a part of a large frame, or 0.
func (p *Peer) GetProgressTime(now time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getProgressTime(now)
}

func (p *Peer) getProgressTime(now time.Duration) time.Duration {
	if conn, isSupported := p.conn.(platform.MeteredConn); isSupported {
		return max(now-conn.MeasureStall(), 0)
	}
	return 0
}

// Flush starts the transmission of the queued frames.
func (p *Peer) Flush() {
	p.mutex.Lock()
	conn := p.conn
	p.mutex.Unlock()
	if conn != nil {
		conn.Flush()
	}
}

// IsOpen reports whether Send would use an existing connection, which may still be in its handshake.
func (p *Peer) IsOpen() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.conn != nil
}

// Err returns the cause of the last connection failure, or nil if a reply has arrived since.
func (p *Peer) Err() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lastError
}

// Close fails the current and all later calls with register.ErrClosed.
func (p *Peer) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.disconnect(register.ErrClosed)
}

// CloseIfIdle closes the connection, without telling the Listener, if it has carried no request since idleTime.
func (p *Peer) CloseIfIdle(idleTime time.Duration) (isOpen bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conn != nil && len(p.calls) == 0 && p.lastSendTime <= idleTime {
		p.discardedConn = p.conn
		p.disconnect(nil)
	}
	return p.conn != nil
}

// disconnect closes the connection and fails its calls. The caller holds p.mutex.
func (p *Peer) disconnect(cause error) {
	if p.conn != nil {
		p.conn.Close()
	}
	p.closeStandby()
	for _, pending := range p.calls {
		pending.err = cause
		pending.signal.Notify()
	}
	p.conn, p.calls, p.silenceStartTime, p.needsRedial, p.lastError = nil, nil, 0, false, cause
}

// HandleFrame implements platform.Handler.
func (p *Peer) HandleFrame(conn platform.Conn, frame []byte) error {
	var header wire.ReplyHeader
	body, err := header.Parse(frame)
	if err != nil {
		return err
	}
	isControl := header.Kind > wire.KindStore && !header.Kind.IsHostKind()
	p.mutex.Lock()
	if conn == p.conn {
		p.silenceStartTime, p.silenceTimeout, p.redialDelay, p.lastError = 0, minSilenceTimeout, 0, nil
		p.closeStandby()
		p.needsRedial = p.needsRedial || p.isConnectionStale(header.Status)
		if !isControl && header.Status == wire.StatusOK {
			p.confirmationTime = p.runtime.Now()
		}
	}
	if isBulk(header.Kind) && header.Status == wire.StatusOK {
		p.lastBulkReplyTime = p.runtime.Now()
	}
	index := slices.IndexFunc(p.calls, func(pending *call) bool { return isControl && pending.id == header.ID })
	if index >= 0 {
		pending := p.calls[index]
		pending.header, pending.body = header, bytes.Clone(body)
		p.calls = slices.Delete(p.calls, index, index+1)
		pending.signal.Notify()
	}
	p.mutex.Unlock()
	if !isControl && p.listener != nil {
		p.listener.HandleReply(frame)
	} else if !isControl {
		p.handleBarrierReply(&header)
	}
	return nil
}

// isConnectionStale reports whether a reply with status calls for a new connection. The caller holds p.mutex.
func (p *Peer) isConnectionStale(status wire.Status) bool {
	switch status {
	case wire.StatusWrongTarget, wire.StatusUninitialized:
		return p.runtime.Now()-p.confirmationTime >= misdirectedLifetime
	case wire.StatusNotServing:
		return p.runtime.Now()-p.confirmationTime >= notServingLifetime
	default:
		return false
	}
}

// HandleClose implements platform.Handler.
func (p *Peer) HandleClose(conn platform.Conn, cause error) {
	p.mutex.Lock()
	if conn == p.conn {
		p.disconnect(cause)
		p.redialDelay = min(max(2*p.redialDelay, minRedialDelay), maxRedialDelay)
		p.redialTime = p.runtime.Now() + platform.AddJitter(p.runtime, p.redialDelay)
	}
	wasDiscarded := conn == p.discardedConn
	if wasDiscarded {
		p.discardedConn = nil
	}
	p.mutex.Unlock()
	if p.listener != nil && !wasDiscarded {
		p.listener.HandleDisconnect()
	}
}

// roundTrip sends one control request and waits for its reply. It dials at once; callers pace their own retries.
func (p *Peer) roundTrip(endpoint Endpoint, header wire.RequestHeader, body []byte) (wire.ReplyHeader, []byte, error) {
	p.mutex.Lock()
	p.lastCallID++
	header.ID = p.lastCallID
	address, pending := p.address, &call{id: header.ID, signal: p.runtime.NewSignal()}
	p.mutex.Unlock()
	if isBulk(header.Kind) {
		runBulkCall(endpoint, pending, header, body)
	} else if p.startCall(pending, header, body) && !pending.signal.Wait(endpoint.Timeout) {
		p.failCall(pending.id, newTimeoutError(endpoint.Timeout))
	}
	if pending.err == nil && pending.header.Status != wire.StatusOK {
		pending.err = pending.header.Status.Refuse(string(pending.body))
	}
	if pending.err != nil {
		return pending.header, nil, fmt.Errorf("%s: %w", address, pending.err)
	}
	return pending.header, pending.body, nil
}

// startCall sends the request of pending, or sets its error.
func (p *Peer) startCall(pending *call, header wire.RequestHeader, body []byte) (isSent bool) {
	p.mutex.Lock()
	isSent = p.send(header, nil, body, p.runtime.Now())
	switch {
	case isSent:
		p.calls = append(p.calls, pending)
	case p.isClosed:
		pending.err = register.ErrClosed
	default:
		pending.err = errors.New("send queue is full")
	}
	p.mutex.Unlock()
	p.Flush()
	return isSent
}

// failCall ends the call with id, unless it has ended.
func (p *Peer) failCall(id uint64, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.calls, func(pending *call) bool { return pending.id == id }); index >= 0 {
		p.calls[index].err = cause
		p.calls[index].signal.Notify()
		p.calls = slices.Delete(p.calls, index, index+1)
	}
}

func newTimeoutError(timeout time.Duration) error {
	return fmt.Errorf("%w within %v", ErrTimeout, timeout)
}
