package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/korimo/quoreg/internal/metrics"
	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/relay"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/node/nodeserver"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/storage"
)

const (
	// minMemoryBytes rejects a number of megabytes or gigabytes whose unit was omitted.
	minMemoryBytes = 256 << 10
	// nodeGCPercent is the default of the Go runtime.
	nodeGCPercent = 100
	// Accepted connections leave httpDescriptorReserve descriptors for 8 files, 3 eventfds and the connections to
	// peers. Those of the node port leave 8 more, so that the monitoring endpoints still answer.
	httpDescriptorReserve = 24
	nodeDescriptorReserve = httpDescriptorReserve + 8
)

// getPhysicalMemoryBytes returns the memory limit of the cgroup, or else the memory of the machine.
var getPhysicalMemoryBytes = memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)

// nodeFlags is shared by the node and nodes commands.
type nodeFlags struct {
	DataDir             string        `required:"" placeholder:"DIR" help:"Data directory. Created if necessary."`
	Listen              listenAddress `default:"${default_node_address}" help:"Address to bind. Any but loopback needs TLS or --insecure."`
	Advertise           dialAddress   `placeholder:"ADDR" help:"Address at which nodes and clients reach this node (default: --listen)."`
	Seeds               addressList   `placeholder:"ADDR,..." help:"Nodes through which this node finds its peers when their recorded addresses no longer answer, and a spare its cluster."`
	Zone                string        `help:"Failure zone. At most 2 members of a group share one."`
	Host                string        `help:"Physical machine. At most 2 members of a group share one (default: the host name)."`
	MaxMemoryBytes      byteCount     `placeholder:"SIZE" help:"Limit on the records in memory (default: half of the cgroup's limit, or of the machine's memory)."`
	MaxDiskBytes        byteCount     `placeholder:"SIZE" help:"Limit on the segment files (default: the free space of the volume)."`
	CommitInterval      time.Duration `placeholder:"DURATION" help:"Least time between two syncs under load (default: derived from the duration of syncs). A longer one saves CPU time and adds write latency."`
	RecoveryGracePeriod time.Duration `default:"${default_recovery_grace_period}" help:"How long recovery waits for members that do not answer when fewer than 3 serve."`
	Insecure            bool          `help:"Allow a non-loopback address without TLS. Anyone who reaches it has the role admin."`
	spareFlags
	tlsFlags
	httpFlags
}

// normalize validates the flags, fills in the defaults that depend on the machine, and loads the credentials.
func (f *nodeFlags) normalize() (*security.Credentials, error) {
	listenHost, _, _ := hostport.Parse(string(f.Listen)) // The flag's type has validated it.
	switch {
	case f.DataDir == "":
		return nil, newUsageError("--data-dir is empty")
	case f.DataDir != strings.TrimSpace(f.DataDir): // The node would start without its data in a new directory.
		return nil, newUsageError("--data-dir=%q begins or ends with white space", f.DataDir)
	case f.MaxMemoryBytes != 0 && f.MaxMemoryBytes < minMemoryBytes:
		return nil, newUsageError(
			"--max-memory-bytes=%d: expected at least %d, or a unit as in 512MiB",
			f.MaxMemoryBytes,
			minMemoryBytes,
		)
	case f.Advertise == "" && hostport.IsWildcardHost(listenHost):
		return nil, newUsageError(
			"--listen=%s binds every interface, which needs --advertise=HOST:PORT, and TLS or --insecure",
			f.Listen,
		)
	case f.MaxDiskBytes != 0 && f.MaxDiskBytes < storage.MinDiskBytes:
		return nil, newUsageError("--max-disk-bytes=%d: expected at least %d", f.MaxDiskBytes, storage.MinDiskBytes)
	case f.CommitInterval < 0 || f.CommitInterval > time.Second:
		return nil, newUsageError("--commit-interval=%v: expected 0 to 1s", f.CommitInterval)
	case f.RecoveryGracePeriod <= 0:
		return nil, newUsageError("--recovery-grace-period=%v: expected a positive duration", f.RecoveryGracePeriod)
	}
	if err := f.validateSpareFlags(); err != nil {
		return nil, err
	}
	if f.MaxMemoryBytes == 0 {
		availableBytes, err := getPhysicalMemoryBytes()
		if err != nil {
			return nil, fmt.Errorf("determine the default of --max-memory-bytes: %w", err)
		}
		f.MaxMemoryBytes = byteCount(availableBytes / 2) // The remainder is for queues, buffers and garbage collection.
	}
	hostName, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	f.Zone, f.Host = strings.TrimSpace(f.Zone), cmp.Or(strings.TrimSpace(f.Host), hostName)
	return f.loadNodeCredentials()
}

func (f *nodeFlags) loadNodeCredentials() (*security.Credentials, error) {
	credentials, err := f.loadCredentials()
	if credentials == nil {
		return nil, err
	}
	if role, _ := credentials.Role(); role != platform.RoleNode { // loadCredentials has checked that there is one.
		return nil, newUsageError("--tls-cert=%q has role %v, expected node", f.TLSCert, role)
	}
	return credentials, nil
}

type nodeCommand struct {
	nodeFlags
	relayLinkFlags
	supervisedFlags
	NodesPerDisk int `hidden:"" env:"-"`
}

func (*nodeCommand) Help() string {
	return "The node is empty until quoreg init, group add or replace makes it a member. A wildcard --listen needs " +
		"--advertise. Both limits are at least 256 KiB.\n\n" +
		"Servers ignore SIGHUP, SIGPIPE, SIGUSR1 and SIGUSR2. They scale GOMAXPROCS with their load, up to its " +
		"initial value, so set that only to limit CPU use."
}

func (c *nodeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	credentials, err := c.normalize()
	if err != nil {
		return err
	}
	runtime, err := platform.NewPolledSystem()
	if err != nil {
		return err
	}
	listener, err := security.Listen(string(c.Listen), credentials != nil || c.Insecure)
	if err != nil {
		return err
	}
	listenHost, _, _ := hostport.Parse(string(c.Listen))
	address := cmp.Or(string(c.Advertise), hostport.Format(listenHost, listener.Addr().(*net.TCPAddr).Port))
	logger = logger.With("node", address)
	// The garbage of large replies must not exceed the cgroup's limit.
	process.ConfigureCollector(nodeGCPercent, 0)
	physicalMemoryBytes, _ := getPhysicalMemoryBytes() // 0 means unknown.
	listener = transport.ReserveDescriptors(listener, nodeDescriptorReserve)
	server, err := nodeserver.Start(listener, credentials, node.Config{
		Runtime: runtime,
		Storage: storage.Options{
			Directory:           c.DataDir,
			MaxMemoryBytes:      int64(c.MaxMemoryBytes),
			MaxDiskBytes:        int64(c.MaxDiskBytes),
			PhysicalMemoryBytes: int64(physicalMemoryBytes) / int64(max(c.NodesPerDisk, 1)),
			NodesPerDisk:        c.NodesPerDisk,
			DiskSchedule:        c.openDiskSchedule(platform.NewSharedMemory(), logger),
			CommitInterval:      c.CommitInterval,
		},
		Relay: node.RelayConfig{
			Network: relay.Dialer{}, Address: c.RelaySocket, Port: c.RelayPort,
			Memory: platform.NewSharedMemory(), Events: platform.NewEvents(),
		},

		Address:             address,
		Seeds:               c.Seeds,
		IsSpare:             c.Spare,
		Zone:                c.Zone,
		Host:                c.Host,
		Version:             getVersion(),
		Supervisor:          c.getSupervisor(),
		RecoveryGracePeriod: c.RecoveryGracePeriod,
		Logger:              logger,
	})
	if err != nil {
		return fmt.Errorf("open --data-dir=%q: %w", c.DataDir, err)
	}
	if c.markIfRemoved(server.Node, logger) {
		return server.Shutdown()
	}
	stopHTTP, err := c.startHTTP(metrics.Config{
		Source:      metrics.NewNodeSource(server.Node.Status, server.Node.GetStoreLatencies),
		Credentials: credentials,
		CheckReady:  func() error { return cmp.Or(server.Node.CheckReady(), context.Cause(ctx)) },
		CheckLive:   server.Node.CheckLive,
	}, logger)
	if err != nil {
		return cmp.Or(err, server.Shutdown())
	}
	defer stopHTTP()
	logger.Info("node started", "listen", listener.Addr().String(), "state", server.Node.Status().State,
		"tls", credentials != nil, "max_memory_bytes", int64(c.MaxMemoryBytes), "version", getVersion())
	if c.SupervisorAddress == "" { // The nodes command decides for all its nodes together.
		defer c.startSpare(ctx, []string{address}, credentials, logger)()
	}
	<-ctx.Done()
	logger.Info("draining")
	c.markIfRemoved(server.Node, logger)
	return server.Shutdown()
}
