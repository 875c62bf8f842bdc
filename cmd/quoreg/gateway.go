package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway"
	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/clusterbackend"
	"github.com/korimo/quoreg/internal/metrics"
	"github.com/korimo/quoreg/internal/network/reactor"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// gatewayDrainMargin is the time that clients get at shutdown, beyond --timeout, to read their last replies.
const gatewayDrainMargin = 3 * time.Second

const (
	// gatewayGCPercent keeps the garbage of TLS handshakes from doubling the memory of each connection. Commands with
	// values up to 1 KiB allocate nothing, so they cause no additional collections.
	gatewayGCPercent = 50
	// gatewayMinGarbageBytes is the garbage of about 30 SCAN pages of 1,000 names.
	gatewayMinGarbageBytes = 16 << 20
)

// minIntervalsPerTimeout lets a command wait for a batch of each group of a moving shard, repeat one query, and finish.
const minIntervalsPerTimeout = 4

type gatewayCommand struct {
	Listen listenAddress `default:"${default_gateway_address}" help:"Address for Redis clients."`
	clientFlags
	httpFlags
	userFlags
	RequireClientCert bool          `help:"Require a client certificate in addition to the password. With TLS and no password or users file, one is always required."`
	Insecure          bool          `help:"Allow a non-loopback address without TLS."`
	BatchInterval     time.Duration `placeholder:"DURATION" help:"Least time between two batches of commands (default: automatic, by load). A longer one saves CPU time and packets, and adds latency."`
	MaxConnections    int           `default:"50000" help:"Number of open connections at which new ones are refused."`
	MaxOutputBytes    byteCount     `default:"64MiB" help:"Size of unread replies above which a connection is closed."`
	Advertise         dialAddress   `placeholder:"ADDR" help:"Address that cluster-mode clients are told to use, such as that of a load balancer (default: the one that they connected to)."`
	SlowlogThreshold  time.Duration `default:"20ms" help:"Duration from which SLOWLOG lists a command."`
	ShutdownDelay     time.Duration `default:"5s" help:"With --http, the time after SIGTERM for which /readyz fails while commands are still served."`
}

// Validate is called by kong after parsing.
func (c *gatewayCommand) Validate() error {
	switch {
	case c.Timeout <= 0:
		return fmt.Errorf("--timeout=%v, expected a positive duration", c.Timeout)
	case c.BatchInterval < 0 || c.BatchInterval > time.Second:
		return fmt.Errorf("--batch-interval=%v, expected 0 to 1s", c.BatchInterval)
	case c.Timeout < minIntervalsPerTimeout*c.BatchInterval:
		return fmt.Errorf("--timeout=%v, expected at least %d times --batch-interval=%v",
			c.Timeout, minIntervalsPerTimeout, c.BatchInterval)
	case c.SlowlogThreshold <= 0:
		return fmt.Errorf("--slowlog-threshold=%v, expected a positive duration", c.SlowlogThreshold)
	case c.ShutdownDelay < 0:
		return fmt.Errorf("--shutdown-delay=%v, expected at least 0s", c.ShutdownDelay)
	case c.MaxConnections < 1:
		return fmt.Errorf("--max-connections=%d, expected at least 1", c.MaxConnections)
	case c.MaxOutputBytes < register.MaxValueBytes:
		return fmt.Errorf("--max-output-bytes=%d, expected at least %d", c.MaxOutputBytes, register.MaxValueBytes)
	case c.RequireClientCert && c.TLSCert == "":
		return errors.New("--require-client-cert needs --tls-cert, --tls-key and --tls-ca")
	}
	return nil
}

func (c *gatewayCommand) Run(ctx context.Context, logger *slog.Logger) error {
	source, err := c.loadUsers()
	if err != nil {
		return err
	}
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	process.ConfigureCollector(gatewayGCPercent, gatewayMinGarbageBytes)
	backend, shared, err := c.startBackend(credentials, logger)
	if err != nil {
		return err
	}
	defer backend.Close()
	server, err := c.startServer(backend, shared, credentials, source.users, logger)
	if err != nil {
		return err
	}
	stopHTTP, err := c.startHTTP(metrics.Config{
		CheckReady: func() error {
			if ctx.Err() != nil {
				return metrics.ErrShuttingDown
			}
			return backend.CheckReady()
		},
		Credentials: credentials,
		Source:      metrics.NewGatewaySource(server.Stats, backend),
	}, logger)
	if err != nil {
		return err
	}
	defer stopHTTP()
	go source.reloadOnChange(ctx, server, logger)
	<-ctx.Done()
	c.stopServer(server, logger)
	return nil
}

// startBackend also returns the reactor of the coordinator, which is nil on macOS.
func (c *gatewayCommand) startBackend(
	credentials *security.Credentials, logger *slog.Logger,
) (backend *clusterbackend.Backend, shared *reactor.Reactor, err error) {
	runtime, err := platform.NewPreciseSystem()
	if err != nil {
		return nil, nil, err
	}
	dialer := transport.Dialer{TLS: credentials.ClientConfig()}
	config := coordinator.Config{
		HasAdmissionControl: true,
		Runtime:             runtime, Seeds: c.Seeds, Zone: c.Zone, Timeout: c.Timeout, BatchInterval: c.BatchInterval,
		Logger: logger,
	}
	if reactor.IsSupported {
		shared, err = reactor.New()
		if err != nil {
			return nil, nil, fmt.Errorf("create the poller for node connections: %w", err)
		}
		dialer.Reactor, config.FirstLoop = shared, shared.GetTask()
	}
	config.Network = dialer
	return clusterbackend.Start(config), shared, nil
}

func (c *gatewayCommand) startServer(
	backend gateway.Backend, shared *reactor.Reactor, credentials *security.Credentials, users *acl.Users,
	logger *slog.Logger,
) (*gateway.Server, error) {
	clientAuth := tls.RequireAndVerifyClientCert
	if users != nil && !c.RequireClientCert {
		clientAuth = tls.VerifyClientCertIfGiven
	}
	listenTime := time.Now()
	listener, err := security.Listen(string(c.Listen), credentials != nil || c.Insecure)
	if err != nil {
		return nil, err
	}
	logger.Info("serving RESP",
		"address", listener.Addr().String(), "tls", credentials != nil, "has_password", users != nil)
	return gateway.Serve(listener.(*net.TCPListener), gateway.Config{
		Backend: backend, Reactor: shared, TLS: credentials.ServerConfig(clientAuth), Users: users, Timeout: c.Timeout,
		MaxConnectionCount: c.MaxConnections, MaxOutputBytes: int(c.MaxOutputBytes),
		AdvertisedAddress: string(c.Advertise), SlowLogThreshold: c.SlowlogThreshold,
		ListenTime: listenTime, Version: getVersion(), Logger: logger,
	})
}

// stopServer first gives load balancers time to notice that /readyz fails.
func (c *gatewayCommand) stopServer(server *gateway.Server, logger *slog.Logger) {
	if c.HTTP != "" {
		logger.Info("shutting down after a delay; a second signal exits at once", "delay", c.ShutdownDelay)
		time.Sleep(c.ShutdownDelay)
	}
	logger.Info("draining", "connection_count", server.Stats().ConnectionCount)
	ctx, cancel := context.WithTimeout(context.Background(), c.Timeout+gatewayDrainMargin)
	defer cancel()
	server.Shutdown(ctx)
}
