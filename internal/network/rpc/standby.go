package rpc

import (
	"errors"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

var errReplaced = errors.New("connection was replaced, because its packets were lost")

// standby is a second connection of a Peer whose first one waits for TCP's backoff. It carries one probe, and replaces
// the first connection if that is answered first. A route that has only become slower therefore keeps its connection,
// and no request is repeated before the route is known to work. It implements platform.Handler.
type standby struct {
	peer       *Peer
	conn       platform.Conn
	dialTime   time.Duration
	onReplaced func()
	// isPromoted reports that conn is or was Peer.conn. Peer.mutex guards it.
	isPromoted bool
}

// IsStalled reports whether the connection waits for a retransmission, and a new one might be faster.
func (p *Peer) IsStalled() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isStalled()
}

// isStalled counts a pending dial only after a timeout, because on a saturated machine every dial looks pending.
func (p *Peer) isStalled() bool {
	conn, isSupported := p.conn.(platform.RetransmittingConn)
	return isSupported && (conn.IsInBackoff() || (errors.Is(p.lastError, ErrTimeout) && conn.IsDialing()))
}

// DialStandby sends probe, which is the header of an empty query, on a second connection. It replaces a previous one
// that has made no progress for minInterval. If the new connection takes over, the requests on the first one are lost,
// and onReplaced is called in place of Listener.HandleDisconnect, after the Listener has got the probe's reply.
func (p *Peer) DialStandby(probe wire.RequestHeader, minInterval time.Duration, onReplaced func()) {
	p.mutex.Lock()
	now := p.runtime.Now()
	if p.conn == nil || (p.standby != nil && (now-p.standby.dialTime < minInterval || p.standby.isProgressing())) {
		p.mutex.Unlock()
		return
	}
	p.closeStandby()
	dialed := &standby{peer: p, dialTime: now, onReplaced: onReplaced}
	dialed.conn, p.standby = p.network.Dial(p.address, dialed), dialed
	dialed.conn.Send(probe.Append(nil), nil)
	p.mutex.Unlock()
	dialed.conn.Flush()
}

// closeStandby requires p.mutex.
func (p *Peer) closeStandby() {
	if p.standby != nil {
		p.standby.conn.Close()
		p.standby = nil
	}
}

func (s *standby) isProgressing() bool {
	conn, isSupported := s.conn.(platform.RetransmittingConn)
	return isSupported && !conn.IsDialing() && !conn.IsInBackoff()
}

func (s *standby) HandleFrame(conn platform.Conn, frame []byte) error {
	p := s.peer
	p.mutex.Lock()
	isFirst := p.standby == s
	if isFirst {
		p.standby, p.discardedConn, s.isPromoted = nil, p.conn, true
		p.disconnect(errReplaced)
		p.conn, p.confirmationTime = conn, p.runtime.Now()
	}
	p.mutex.Unlock()
	err := p.HandleFrame(conn, frame)
	if isFirst {
		s.onReplaced()
	}
	return err
}

func (s *standby) HandleClose(conn platform.Conn, cause error) {
	p := s.peer
	p.mutex.Lock()
	isPromoted := s.isPromoted
	p.mutex.Unlock()
	if isPromoted {
		p.HandleClose(conn, cause)
	}
}
