package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/korimo/quoreg/internal/metrics"
	"github.com/korimo/quoreg/internal/network/relay"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/node/supervisor"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/storage/hostlog"
)

// relayCommand is the child process of the nodes command.
type relayCommand struct {
	Listen   listenAddress `required:"" help:"Address to bind for coordinators."`
	Socket   string        `required:"" help:"Path of the Unix socket for nodes, in a directory of its own."`
	Insecure bool          `help:"Allow a non-loopback address without TLS."`
	// The nodes command sets the environment variables of these three, which a binary of release 0.4.0 ignores.
	CommitInterval  time.Duration `hidden:""`
	HostDirectory   string        `hidden:""`
	HostLogMaxBytes int64         `hidden:""`
	tlsFlags
	httpFlags
}

func (c *relayCommand) Run(ctx context.Context, logger *slog.Logger) error {
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	runtime, err := platform.NewPreciseSystem()
	if err != nil {
		return err
	}
	listener, err := security.Listen(string(c.Listen), credentials != nil || c.Insecure)
	if err != nil {
		return err
	}
	logger = logger.With("relay", listener.Addr().String())
	config := relay.Config{
		Runtime: runtime, Memory: platform.NewSharedMemory(), Events: platform.NewEvents(),
		CommitInterval: c.CommitInterval, Logger: logger,
	}
	getLogStats := func() hostlog.Stats { return hostlog.Stats{} }
	if c.HostDirectory != "" && config.Memory != nil {
		options := supervisor.NewLogOptions(platform.System{}, c.HostDirectory)
		options.Memory, options.MaxBytes, options.Logger = config.Memory, c.HostLogMaxBytes, logger
		writer := hostlog.NewWriter(options)
		defer writer.Close()
		config.Log, getLogStats = node.RelayLog{Writer: writer}, writer.Stats
	}
	server, err := relay.Serve(listener, credentials.ServerConfig(tls.RequireAndVerifyClientCert), c.Socket, config)
	if err != nil {
		return fmt.Errorf("open the relay's socket: %w", err)
	}
	defer server.Close()
	stopHTTP, err := c.startHTTP(metrics.Config{
		Source: metrics.NewRelaySource(server.Relay.Stats, getLogStats), Credentials: credentials, CheckReady: ctx.Err,
	}, logger)
	if err != nil {
		return err
	}
	defer stopHTTP()
	logger.Info("relay started", "tls", credentials != nil)
	<-ctx.Done()
	return nil
}

// relayLinkFlags is how the nodes command tells a node about the relay.
type relayLinkFlags struct {
	RelaySocket string `hidden:"" env:"-"`
	RelayPort   int    `hidden:"" env:"-"`
}

// holdPort closes listener and keeps its port in use until release is called, so that the kernel gives it to no other
// socket while the relay restarts. An accepted connection holds it: unlike the listener, that lets the relay bind the
// port, and lets the kernel refuse coordinators at once while no relay runs.
func holdPort(listener net.Listener) (release func(), err error) {
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	accepted, err := listener.Accept()
	if err != nil {
		return nil, errors.Join(err, dialed.Close())
	}
	return func() { _, _ = dialed.Close(), accepted.Close() }, nil
}

// chooseSocketPath returns a path for the relay's socket below dataDirectory, or in a temporary directory if that
// would be too long or cannot be made private. The caller calls remove when the relay has ended.
func chooseSocketPath(dataDirectory string) (path string, remove func(), err error) {
	path = filepath.Join(dataDirectory, "relay", "socket")
	// A leading @ would name an abstract socket, which any user can open.
	if len(path) <= relay.MaxSocketPathBytes && path[0] != '@' && relay.PrepareSocketPath(path) == nil {
		return path, func() {}, nil
	}
	directory, err := process.NewTemporaryDirectory("quoreg-")
	if err != nil {
		return "", nil, fmt.Errorf("create a directory for the relay's socket; set TMPDIR or pass --no-relay: %w", err)
	}
	if path = filepath.Join(directory.Path, "socket"); len(path) > relay.MaxSocketPathBytes {
		directory.Remove()
		return "", nil, newUsageError("neither --data-dir nor TMPDIR=%q leaves room for a socket path of at most %d "+
			"bytes; shorten one or pass --no-relay", os.TempDir(), relay.MaxSocketPathBytes)
	}
	return path, directory.Remove, nil
}
