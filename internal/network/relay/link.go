package relay

import (
	"fmt"
	"log/slog"
	"net"
	"sync"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// LinkConfig configures a Link.
type LinkConfig struct {
	Runtime platform.Runtime
	// Network reaches the listener of Relay.NodeHandler at Address. The Link trusts the roles that the relay reports.
	Network platform.Network
	Address string
	// Handler receives the frames of each sender on a platform.Conn of its own.
	Handler platform.Handler
	// GetIdentity returns the current identity of the node.
	GetIdentity func() Identity
	// Mirror, unless it is zero, lets the relay answer queries. HandleSample then receives the bodies of one in
	// SampleWeight of them.
	Mirror       mirror.Address
	HandleSample func(body []byte)
	Logger       *slog.Logger
}

// Link is a node's end of its connection to the relay.
type Link struct {
	config LinkConfig
	signal platform.Signal

	mutex sync.Mutex
	// conn is nil between two connections.
	conn     platform.Conn
	isClosed bool
}

// NewLink returns a Link that connects when Run is called.
func NewLink(config LinkConfig) *Link {
	return &Link{config: config, signal: config.Runtime.NewSignal()}
}

// Run keeps the node connected to the relay until Close.
func (l *Link) Run() {
	for l.dial() {
		l.AnnounceIdentity()
		l.signal.Wait(platform.NoTimeout)
		platform.Sleep(l.config.Runtime, redialDelay)
	}
}

// dial returns false after Close. Otherwise l.signal is notified when the new connection ends.
func (l *Link) dial() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isClosed {
		l.conn = l.config.Network.Dial(l.config.Address, &demultiplexer{link: l})
		if l.config.Mirror != (mirror.Address{}) {
			l.conn.Send(envelope{kind: kindMirror, sender: noSender}.encode(), encodeMirrorAddress(l.config.Mirror))
		}
	}
	return !l.isClosed
}

// AnnounceIdentity sends the result of GetIdentity to the relay. It never blocks.
func (l *Link) AnnounceIdentity() {
	l.mutex.Lock()
	conn := l.conn
	if conn != nil && !conn.Send(envelope{kind: kindIdentity}.encode(), l.config.GetIdentity().encode()) {
		conn.Close() // The next connection begins with an announcement.
	}
	l.mutex.Unlock()
	if conn != nil {
		conn.Flush()
	}
}

// Close disconnects the node, so that the relay refuses its frames.
func (l *Link) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	if l.conn != nil {
		l.conn.Close()
	}
}

// demultiplexer is the handler of one connection to the relay. Sender IDs are valid only on that connection.
type demultiplexer struct {
	link    *Link
	senders []*relayedConn
}

func (d *demultiplexer) HandleFrame(conn platform.Conn, frame []byte) error {
	header, request, err := parseEnvelope(frame)
	if err != nil {
		return err
	}
	if header.kind == kindSample {
		d.link.config.HandleSample(request)
		return nil
	}
	index := int(header.sender.index)
	if index >= len(d.senders) || d.senders[index] == nil || d.senders[index].envelope != header {
		if err := d.addSender(conn, header); err != nil {
			return err
		}
	}
	if err := d.link.config.Handler.HandleFrame(d.senders[index], request); err != nil {
		d.link.config.Logger.Warn("relayed connection failed", "error", err)
		d.senders[index].Close()
	}
	return nil
}

// addSender replaces the sender that had the index of header before.
func (d *demultiplexer) addSender(conn platform.Conn, header envelope) error {
	index := int(header.sender.index)
	isValidRole := header.role >= platform.RoleClient && header.role <= platform.RoleAdmin
	if header.kind != kindFrame || !isValidRole || index >= maxSenderCount {
		return fmt.Errorf("%w: envelope has kind %d, role %d and sender index %d",
			wire.ErrMalformed, header.kind, uint8(header.role), index)
	}
	d.senders = append(d.senders, make([]*relayedConn, max(0, index+1-len(d.senders)))...)
	if previous := d.senders[index]; previous != nil {
		d.link.config.Handler.HandleClose(previous, net.ErrClosed)
	}
	d.senders[index] = &relayedConn{shared: conn, envelope: header, header: header.encode()}
	return nil
}

func (d *demultiplexer) HandleClose(_ platform.Conn, cause error) {
	for _, sender := range d.senders {
		if sender != nil {
			d.link.config.Handler.HandleClose(sender, cause)
		}
	}
	d.link.config.Logger.Debug("relay is disconnected", "error", cause)
	d.link.mutex.Lock()
	defer d.link.mutex.Unlock()
	d.link.conn = nil
	d.link.signal.Notify()
}

// relayedConn presents one sender as a platform.Conn. All senders share the queue of the connection to the relay, so
// the first Flush writes the replies to all of them.
type relayedConn struct {
	shared   platform.Conn
	envelope envelope

	mutex sync.Mutex
	// header holds the encoded envelope, followed by the header of the last frame.
	header []byte
}

// IsRelayed reports whether a Link has passed conn to its handler.
func IsRelayed(conn platform.Conn) bool {
	_, isRelayed := conn.(*relayedConn)
	return isRelayed
}

func (c *relayedConn) Send(header, body []byte) bool {
	if len(header)+len(body) > maxFrameBytes {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.header = append(c.header[:envelopeBytes], header...)
	return c.shared.Send(c.header, body)
}

func (c *relayedConn) Flush() { c.shared.Flush() }

func (c *relayedConn) Close() {
	c.shared.Send(envelope{kind: kindClose, sender: c.envelope.sender}.encode(), nil)
	c.shared.Flush()
}

func (c *relayedConn) Role() platform.Role { return c.envelope.role }
