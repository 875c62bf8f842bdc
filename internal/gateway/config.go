package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/pubsub"
	"github.com/korimo/quoreg/internal/network/reactor"
)

// Defaults for the zero fields of Config.
const (
	DefaultTimeout            = 2 * time.Second
	DefaultHandshakeTimeout   = 10 * time.Second
	DefaultMaxConnectionCount = 50_000
	DefaultMaxOutputBytes     = 64 << 20
	DefaultSlowLogThreshold   = 20 * time.Millisecond
)

// Backend runs operations, with deadlines on the clock of platform.System. Package clusterbackend implements it.
type Backend interface {
	pubsub.Source
	Submit(call *coordinator.Call)
	ScanPage(ctx context.Context, request coordinator.ScanRequest) (coordinator.ScanPage, error)
	CountNames(ctx context.Context) (coordinator.NameCounts, error)
	// CheckReady returns the reason why no operation can succeed, or nil. It may block.
	CheckReady() error
	// SelectNamePerGroup returns copies of at most one of names for each group that they need. It returns none if the
	// command would fail without a wait.
	SelectNamePerGroup(names [][]byte) []string
}

// Config configures a Server. Only Backend is required.
type Config struct {
	Backend Backend
	// Reactor, if not nil, has the sockets and the first loop of Backend. The dispatcher owns it unless it is
	// saturated.
	Reactor *reactor.Reactor
	// ListenTime precedes the first connection of the listener (R24). The default is the time of Serve.
	ListenTime time.Time
	// TLS, if not nil, is required of every connection.
	TLS *tls.Config
	// Users holds the initial users. If it is nil, every client has all rights. See Server.SetUsers.
	Users *acl.Users
	// AdvertisedAddress is the HOST:PORT for cluster-mode clients. The default is the one that a client connected to.
	AdvertisedAddress string
	// SlowLogThreshold is the duration from which SLOWLOG lists a command.
	SlowLogThreshold time.Duration
	// Timeout limits a command, from the time at which the gateway reads it.
	Timeout time.Duration
	// HandshakeTimeout limits the TLS handshake and authentication together.
	HandshakeTimeout time.Duration
	// MaxConnectionCount is the number of open connections at which new ones are refused.
	MaxConnectionCount int
	// MaxOutputBytes is the size of unread replies above which a connection is closed.
	MaxOutputBytes int
	// Version is the release that INFO reports.
	Version string
	// Logger should limit the rate of each message, as logging.NewLogger does, because clients cause most records.
	Logger *slog.Logger
}

func (c *Config) setDefaults() {
	c.Timeout = cmp.Or(c.Timeout, DefaultTimeout)
	c.HandshakeTimeout = cmp.Or(c.HandshakeTimeout, DefaultHandshakeTimeout)
	c.MaxConnectionCount = cmp.Or(c.MaxConnectionCount, DefaultMaxConnectionCount)
	c.MaxOutputBytes = cmp.Or(c.MaxOutputBytes, DefaultMaxOutputBytes)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.SlowLogThreshold = cmp.Or(c.SlowLogThreshold, DefaultSlowLogThreshold)
}
