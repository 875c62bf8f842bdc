package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/metrics"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// gatewayDrainMargin is the time that clients get at shutdown, beyond --timeout, to read their last replies.
const gatewayDrainMargin = 3 * time.Second

// gatewayTLSGCPercent keeps the garbage of TLS handshakes from doubling the memory of each connection. Commands with
// values up to 1 KiB allocate nothing, so they cause no additional collections. GOGC overrides it.
const gatewayTLSGCPercent = 50

// minIntervalsPerTimeout lets a command wait for a batch of each group of a moving shard, repeat one query, and finish.
const minIntervalsPerTimeout = 4

type gatewayCommand struct {
	Listen listenAddress `default:"${default_gateway_address}" help:"Address for Redis clients."`
	clientFlags
	httpFlags
	Password          *string       `xor:"password" placeholder:"TEXT" help:"Password that clients must send. Use the environment variable: other users can see flags."`
	PasswordFile      string        `xor:"password" placeholder:"PATH" help:"File that holds the password."`
	RequireClientCert bool          `help:"Require a client certificate in addition to the password. With TLS and no password, one is always required."`
	Insecure          bool          `help:"Allow a non-loopback address without TLS."`
	BatchInterval     time.Duration `placeholder:"DURATION" help:"Time between two batches of commands for a group (default: up to 4ms, by load). A longer one saves CPU time and packets, and adds latency."`
	MaxConnections    int           `default:"50000" help:"Number of open connections at which new ones are refused."`
	MaxOutputBytes    byteCount     `default:"64MiB" help:"Size of unread replies above which a connection is closed."`
}

// Validate is called by kong after parsing.
func (c *gatewayCommand) Validate() error {
	switch {
	case c.Timeout <= 0:
		return fmt.Errorf("--timeout=%v, expected a positive duration", c.Timeout)
	case c.BatchInterval < 0 || c.BatchInterval > time.Second:
		return fmt.Errorf("--batch-interval=%v, expected 0 to 1s", c.BatchInterval)
	case c.Timeout < minIntervalsPerTimeout*c.BatchInterval:
		return fmt.Errorf("--timeout=%v, expected at least %d times --batch-interval=%v", c.Timeout, minIntervalsPerTimeout, c.BatchInterval)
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
	password, err := c.loadPassword()
	if err != nil {
		return err
	}
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	if credentials != nil && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gatewayTLSGCPercent)
	}
	clientAuth := tls.RequireAndVerifyClientCert
	if password != "" && !c.RequireClientCert {
		clientAuth = tls.VerifyClientCertIfGiven
	}
	listener, err := security.Listen(string(c.Listen), credentials != nil || c.Insecure)
	if err != nil {
		return err
	}
	var backend gateway.ClusterBackend
	defer backend.Close()
	server, err := gateway.Serve(listener.(*net.TCPListener), gateway.Config{
		Backend: &backend, TLS: credentials.ServerConfig(clientAuth), Password: password, Timeout: c.Timeout,
		MaxConnectionCount: c.MaxConnections, MaxOutputBytes: int(c.MaxOutputBytes), Version: getVersion(), Logger: logger,
	})
	if err != nil {
		return err
	}
	stopHTTP, err := c.startHTTP(metrics.Config{
		CheckReady:  func() error { return errors.Join(backend.CheckReady(), context.Cause(ctx)) },
		Credentials: credentials,
		Source:      metrics.NewGatewaySource(server.Stats, backend.Stats),
	}, logger)
	if err != nil {
		return err
	}
	defer stopHTTP()
	logger.Info("serving RESP", "address", listener.Addr().String(), "tls", credentials != nil, "has_password", password != "")
	backend.Connect(ctx, coordinator.Config{
		Runtime: platform.System{}, Network: transport.Dialer{TLS: credentials.ClientConfig()},
		Seeds: c.Seeds, Zone: c.Zone, Timeout: c.Timeout, BatchInterval: c.BatchInterval,
	}, logger)

	<-ctx.Done()
	logger.Info("draining", "connection_count", server.Stats().ConnectionCount)
	drainCtx, cancel := context.WithTimeout(context.Background(), c.Timeout+gatewayDrainMargin)
	defer cancel()
	server.Shutdown(drainCtx)
	return nil
}

// loadPassword returns "" if no password is configured. An empty password is an error, so that a missing secret
// cannot turn authentication off.
func (c *gatewayCommand) loadPassword() (string, error) {
	var password string
	switch {
	case c.Password != nil:
		password = *c.Password
	case c.PasswordFile != "":
		content, err := os.ReadFile(c.PasswordFile)
		if err != nil {
			return "", newUsageError("--password-file: %w", err)
		}
		password = strings.TrimPrefix(string(content), "\ufeff") // Some editors write a byte order mark.
	default:
		return "", nil
	}
	if password = strings.TrimRight(password, "\r\n"); password == "" || len(password) > gateway.MaxPasswordBytes {
		return "", newUsageError("the password has %d bytes, expected 1 to %d", len(password), gateway.MaxPasswordBytes)
	}
	return password, nil
}
