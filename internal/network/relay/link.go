package relay

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
)

// LinkConfig configures a Link.
type LinkConfig struct {
	Runtime platform.Runtime
	// Network reaches the listener of Relay.NodeHandler at Address. The Link trusts the roles that the relay reports.
	Network platform.Network
	Address string
	// Memory and Events, unless they are nil, carry the frames instead of Network. RingBytes is a power of two, and
	// defaults to defaultRingBytes.
	Memory    platform.SharedMemory
	Events    platform.Events
	RingBytes int
	// Handler receives the frames of each sender on a platform.Conn of its own.
	Handler platform.Handler
	// GetIdentity returns the current identity of the node.
	GetIdentity func() Identity
	// Mirror, unless it is zero, lets the relay answer queries.
	Mirror mirror.Address
	// GetLogAnnouncement returns the argument for Log.AddNode, or nil. RunCycle follows the frames of each step, and
	// reports whether the node has staged a batch for Log.Commit. AfterDisconnect follows the end of each connection.
	// They may be nil, and must not block.
	GetLogAnnouncement func() []byte
	RunCycle           func() (isStaged bool)
	AfterDisconnect    func()
	Logger             *slog.Logger
}

// Link is a node's end of its connection to the relay. Its socket carries the announcements, and tells each end when
// the other has exited. It also carries the frames unless both ends can use shared memory.
type Link struct {
	config LinkConfig
	signal platform.Signal
	// channel belongs to conn. It is nil without shared memory.
	channel atomic.Pointer[linkChannel]

	mutex sync.Mutex
	// conn is nil between two connections.
	conn     platform.Conn
	isClosed bool
}

// NewLink returns a Link that connects when Run is called.
func NewLink(config LinkConfig) *Link {
	config.RingBytes = cmp.Or(config.RingBytes, defaultRingBytes)
	if config.RunCycle == nil {
		config.GetLogAnnouncement, config.RunCycle = func() []byte { return nil }, func() bool { return false }
	}
	if config.AfterDisconnect == nil {
		config.AfterDisconnect = func() {}
	}
	return &Link{config: config, signal: config.Runtime.NewSignal()}
}

// Run keeps the node connected to the relay until Close.
func (l *Link) Run() {
	var listener platform.EventListener
	if l.config.Events != nil {
		var err error
		if listener, err = l.config.Events.Listen(l.runStep); err != nil {
			l.config.Logger.Warn("the relay cannot wake this node through shared memory", "error", err)
		} else {
			defer listener.Close()
		}
	}
	for l.dial(listener) {
		l.AnnounceIdentity()
		l.signal.Wait(platform.NoTimeout)
		platform.Sleep(l.config.Runtime, redialDelay)
	}
}

// dial returns false after Close. Otherwise l.signal is notified when the new connection ends.
func (l *Link) dial(listener platform.EventListener) bool {
	logAnnouncement := l.config.GetLogAnnouncement()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return false
	}
	l.conn = l.config.Network.Dial(l.config.Address, &socketHandler{demultiplexer{config: &l.config}, l})
	announce := func(kind envelopeKind, content []byte) {
		l.conn.Send(envelope{kind: kind, sender: noSender}.encode(), content)
	}
	if l.config.Mirror != (mirror.Address{}) {
		announce(kindMirror, encodeMirrorAddress(l.config.Mirror))
	}
	if listener == nil {
		return true
	}
	channel, err := newLinkChannel(&l.config, listener)
	if err != nil {
		l.config.Logger.Warn("the relay cannot reach this node through shared memory", "error", err)
		return true
	}
	l.channel.Store(channel)
	announce(kindChannel, channel.address)
	if logAnnouncement != nil {
		announce(kindLog, logAnnouncement)
	}
	return true
}

func (l *Link) runStep() {
	channel := l.channel.Load()
	if channel == nil {
		return
	}
	if err := channel.runStep(); err != nil {
		l.config.Logger.Warn("connection to the relay failed", "error", err)
		l.disconnect()
	}
}

// RequestCycle makes the relay, if it is connected, run a cycle for the node. It never blocks.
func (l *Link) RequestCycle() {
	if channel := l.channel.Load(); channel != nil {
		channel.requestCycle()
	}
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
	l.isClosed = true
	l.mutex.Unlock()
	l.disconnect()
}

func (l *Link) disconnect() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.conn != nil {
		l.conn.Close()
	}
}

// socketHandler is the handler of one connection to the relay.
type socketHandler struct {
	demultiplexer
	link *Link
}

func (h *socketHandler) HandleClose(_ platform.Conn, cause error) {
	h.closeSenders(cause)
	h.config.Logger.Debug("relay is disconnected", "error", cause)
	h.link.mutex.Lock()
	channel := h.link.channel.Swap(nil)
	h.link.conn = nil
	h.link.mutex.Unlock()
	if channel != nil {
		channel.Close()
	}
	h.config.AfterDisconnect()
	h.link.signal.Notify()
}
