package relay

import (
	"fmt"
	"net"
	"sync"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// demultiplexer passes the frames of one socket or ring to the node. Sender IDs are valid only on that connection.
type demultiplexer struct {
	config  *LinkConfig
	senders []*relayedConn
}

func (d *demultiplexer) HandleFrame(conn platform.Conn, frame []byte) error {
	header, request, err := parseEnvelope(frame)
	if err != nil {
		return err
	}
	index := int(header.sender.index)
	if index >= len(d.senders) || d.senders[index] == nil || d.senders[index].envelope != header {
		if err := d.addSender(conn, header); err != nil {
			return err
		}
	}
	if err := d.config.Handler.HandleFrame(d.senders[index], request); err != nil {
		d.config.Logger.Warn("relayed connection failed", "error", err)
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
		d.config.Handler.HandleClose(previous, net.ErrClosed)
	}
	d.senders[index] = &relayedConn{shared: conn, envelope: header, header: header.encode()}
	return nil
}

func (d *demultiplexer) closeSenders(cause error) {
	for _, sender := range d.senders {
		if sender != nil {
			d.config.Handler.HandleClose(sender, cause)
		}
	}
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

// IsInCycle reports whether conn is relayed, and LinkConfig.RunCycle follows the handling of each of its frames.
func IsInCycle(conn platform.Conn) (isInCycle bool) {
	if relayed, isRelayed := conn.(*relayedConn); isRelayed {
		_, isInCycle = relayed.shared.(*linkChannel)
	}
	return isInCycle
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
