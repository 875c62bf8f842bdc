package network

import (
	"errors"
	"net"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// MaxQueueBytes is the size of the frames that one end has sent and the other has not handled, at which Send fails.
const MaxQueueBytes = 4 << 20

// backoffDelay is the time after which package transport finds a connection without acknowledgments in backoff.
const backoffDelay = 50 * time.Millisecond

var errReset = errors.New("connection reset by peer")

// conn implements platform.Conn.
type conn struct {
	network *Network
	address string
	remote  *conn
	// host and handler are nil at an accepting end until the dial arrives.
	host    *Host
	handler platform.Handler

	isAccepted, isEstablished, isClosed bool

	unflushed       [][]byte
	queuedBytes     int
	lastArrivalTime time.Duration
	// progressTime is the last time at which a Link transmitted a part of a frame in either direction.
	progressTime time.Duration
	// cut, unless it is nil, has held the packets of this end since cutTime.
	cut     *Rule
	cutTime time.Duration
}

// IsDialing implements platform.RetransmittingConn.
func (c *conn) IsDialing() bool { return !c.isEstablished }

// IsInBackoff implements platform.RetransmittingConn.
func (c *conn) IsInBackoff() bool {
	return c.cut != nil && c.network.scheduler.Now()-c.cutTime >= backoffDelay
}

func (c *conn) Send(header, body []byte) bool {
	if c.isClosed || c.queuedBytes >= MaxQueueBytes {
		return false
	}
	c.unflushed = append(c.unflushed, slices.Concat(header, body))
	c.queuedBytes += len(header) + len(body)
	return true
}

func (c *conn) Flush() {
	if !c.isEstablished || c.isClosed {
		return
	}
	for _, frame := range c.unflushed {
		c.transmit((*conn).receiveFrame, frame)
	}
	clear(c.unflushed)
	c.unflushed = c.unflushed[:0]
}

func (c *conn) Close() { c.abort(net.ErrClosed) }

func (c *conn) Role() platform.Role { return c.remote.host.role }

func (c *conn) transmit(receive func(*conn, *Packet), frame []byte) {
	c.network.transmit(&Packet{
		Source: c.address, Destination: c.remote.address, Frame: frame, IsReply: c.isAccepted,
		sender: c, receive: receive,
	})
}

// abort closes this end and resets the other.
func (c *conn) abort(cause error) {
	if !c.isClosed {
		c.closeLocally(cause)
		c.sendReset()
	}
}

func (c *conn) closeLocally(cause error) {
	wasOpen := !c.isClosed && c.host != nil
	c.isClosed = true
	if wasOpen {
		c.host.conns = slices.DeleteFunc(c.host.conns, func(other *conn) bool { return other == c })
		c.network.scheduler.Schedule(0, func() { c.host.Dispatch(func() { c.handler.HandleClose(c, cause) }) })
	}
}

func (c *conn) sendReset() {
	if c.network.listeners[c.address] != nil || !c.network.IsSilent(c.address) {
		c.transmit((*conn).receiveReset, nil)
	}
}

func (c *conn) receiveDial(*Packet) {
	listener := c.network.listeners[c.address]
	if listener == nil || c.isClosed {
		c.sendReset()
		return
	}
	if !c.isEstablished {
		listener.attach(c, listener.handler)
	}
	c.isEstablished = true
	c.transmit((*conn).receiveAcceptance, nil)
}

func (c *conn) receiveAcceptance(*Packet) {
	c.isEstablished = true
	c.host.Dispatch(c.Flush)
}

func (c *conn) receiveReset(*Packet) {
	if c.remote.host == nil {
		c.closeLocally(platform.ErrConnectionRefused)
	} else {
		c.closeLocally(errReset)
	}
}

func (c *conn) receiveFrame(packet *Packet) {
	if c.isClosed {
		c.sendReset()
		return
	}
	c.host.Dispatch(func() {
		if packet.releaseQueueSpace(); c.isClosed {
			return
		}
		// The frame is valid only during the call. Clearing it afterwards exposes a handler that retains it.
		frame := append(c.network.readBuffer[:0], packet.Frame...)
		if err := c.handler.HandleFrame(c, frame); err != nil {
			c.network.scheduler.Fail(err) // The network corrupts no frame.
		}
		clear(frame)
		c.network.readBuffer = frame
		platform.EndBatch(c, c.handler)
	})
}
