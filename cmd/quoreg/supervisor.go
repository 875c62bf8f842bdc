package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/metrics"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/node/supervisor"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/hostlog"
)

const listenPollInterval = 50 * time.Millisecond

// supervisedFlags is how the nodes command describes itself to a node. It sets their environment variables, which a
// binary of the previous release ignores during a rollback.
type supervisedFlags struct {
	SupervisorAddress   string `hidden:""`
	SupervisorNodeCount int    `hidden:""`
	DiskSchedule        string `hidden:""`
}

// shareDiskSchedule gives the nodes among children one storage.DiskSchedule, which they can open until release is
// called.
func shareDiskSchedule(children []supervisor.Child, logger *slog.Logger) (release func()) {
	memory := platform.NewSharedMemory()
	if memory == nil {
		return func() {}
	}
	region, err := memory.Create(storage.DiskScheduleBytes)
	if err != nil {
		logger.Warn("the nodes cannot space their background writes", "error", err)
		return func() {}
	}
	for index, child := range children {
		if child.DataDirectory != "" {
			children[index].Environment = append(slices.Clip(child.Environment), "QUOREG_DISK_SCHEDULE="+region.Name())
		}
	}
	return region.Close
}

// openDiskSchedule returns the zero schedule if the node has no other.
func (f supervisedFlags) openDiskSchedule(memory platform.SharedMemory, logger *slog.Logger) storage.DiskSchedule {
	if f.DiskSchedule == "" || memory == nil {
		return storage.DiskSchedule{}
	}
	schedule, err := storage.OpenDiskSchedule(memory, f.DiskSchedule)
	if err != nil {
		logger.Warn("the node cannot space its background writes with those of its host", "error", err)
	}
	return schedule
}

func (f supervisedFlags) getSupervisor() wire.Supervisor {
	return wire.Supervisor{FirstAddress: f.SupervisorAddress, NodeCount: f.SupervisorNodeCount}
}

// markIfRemoved keeps the supervisor from starting the node again if its group is removed.
func (c *nodeCommand) markIfRemoved(running *node.Process, logger *slog.Logger) (isMarked bool) {
	if c.SupervisorAddress == "" || running.Snapshot().Group.State != directory.GroupRemoved {
		return false
	}
	err := supervisor.MarkRemoved(c.DataDir)
	if err != nil {
		logger.Warn("cannot record that the group is removed", "error", err)
	}
	return err == nil
}

func (c *nodesCommand) superviseChildren(
	ctx context.Context, logger *slog.Logger, children []supervisor.Child, output nodesOutput,
) error {
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	defer shareDiskSchedule(children, logger)()
	parent, err := supervisor.New(supervisor.Config{
		Children: children, RestartDelay: c.RestartDelay,
		Network: transport.Dialer{TLS: credentials.ClientConfig()}, Logger: logger,
	})
	if err != nil {
		return err
	}
	stopHTTP, err := httpFlags{HTTP: c.HostHTTP, Pprof: c.Pprof && c.HostHTTP != ""}.startHTTP(metrics.Config{
		Source: metrics.NewHostSource(parent), Credentials: credentials, CheckLive: parent.CheckLive,
		CheckReady: func() error { return cmp.Or(context.Cause(ctx), parent.CheckReady()) },
	}, logger)
	if err != nil {
		return err
	}
	defer stopHTTP()
	output.HTTPAddress = string(c.HostHTTP)
	go func() { // A closed or blocked stdout must neither stop the nodes nor delay the exit.
		if err := c.printWhenListening(ctx, output); err != nil {
			logger.Warn("cannot print the addresses of the nodes", "error", err)
		}
	}()
	addresses := make([]string, len(output.Nodes))
	for index, node := range output.Nodes {
		addresses[index] = node.Address
	}
	defer c.startSpare(ctx, addresses, credentials, logger)()
	if err := parent.Run(ctx); err != nil {
		return err
	}
	// The next start reuses the files. Removing them would stall a volume that discards freed blocks.
	logOptions := supervisor.NewLogOptions(platform.System{}, c.DataDir)
	if attachedNames, err := hostlog.ListAttachedNames(logOptions); len(attachedNames) > 0 || err != nil {
		logger.Warn("the host log is still needed; run quoreg detach before you copy a node's directory or roll back",
			"attached", attachedNames, "error", err)
	}
	return nil
}

// printWhenListening does not wait for the relay, without which the nodes serve too.
func (c *nodesCommand) printWhenListening(ctx context.Context, result nodesOutput) error {
	var addresses []string
	for nodes := result.Nodes; len(nodes) > 0; {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", nodes[0].listenAddress)
		switch {
		case err == nil:
			_ = connection.Close()
			addresses, nodes = append(addresses, nodes[0].Address), nodes[1:]
		case ctx.Err() != nil:
			return nil
		case supervisor.IsRemoved(nodes[0].DataDir):
			nodes[0].IsRemoved = true
			nodes = nodes[1:]
		default:
			time.Sleep(listenPollInterval)
		}
	}
	return c.printResult(result, func(output io.Writer) {
		for _, address := range addresses {
			fmt.Fprintln(output, address)
		}
	})
}
