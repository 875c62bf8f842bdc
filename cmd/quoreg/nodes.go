package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	maxLocalNodeCount  = 1000
	listenPollInterval = 50 * time.Millisecond
)

type nodesCommand struct {
	Count        int           `required:"" help:"Number of node processes."`
	RestartDelay time.Duration `default:"1s" help:"Time after which a node that has exited is started again."`
	nodeFlags
	outputFlags
}

// localNode describes one process of the nodes command.
type localNode struct {
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address,omitempty"`
	DataDir     string `json:"data_dir"`
	PIDFile     string `json:"pid_file"`

	listenAddress string
}

func (*nodesCommand) Help() string {
	return "Node I uses the directory DIR/node-I, and adds I to the ports of --listen, --advertise and --http. " +
		"--max-memory-bytes, --max-disk-bytes and GOMAXPROCS are totals, which are divided among the nodes."
}

func (c *nodesCommand) Run(ctx context.Context, logger *slog.Logger, global *commandLine) error {
	if c.Count < 1 || c.Count > maxLocalNodeCount {
		return newUsageError("--count=%d: expected 1 to %d", c.Count, maxLocalNodeCount)
	}
	if c.RestartDelay <= 0 {
		return newUsageError("--restart-delay=%v: expected a positive duration", c.RestartDelay)
	}
	credentials, err := c.normalize()
	if err != nil {
		return err
	}
	if c.MaxMemoryBytes/byteCount(c.Count) < minMemoryBytes {
		return newUsageError("--max-memory-bytes=%d: expected at least %d for each of %d nodes", c.MaxMemoryBytes, minMemoryBytes, c.Count)
	}
	nodes, err := c.planNodes(credentials != nil || c.Insecure)
	if err != nil {
		return err
	}
	lock, err := lockDirectory(c.DataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if c.MaxDiskBytes == 0 {
		if c.MaxDiskBytes, err = measureAvailableDisk(c.DataDir); err != nil {
			return fmt.Errorf("determine the default of --max-disk-bytes: %w", err)
		}
	}
	return c.superviseNodes(ctx, logger, nodes, c.buildSharedArguments(global))
}

// planNodes assigns addresses and directories, and checks that the addresses can be bound.
func (c *nodesCommand) planNodes(allowNonLoopback bool) ([]localNode, error) {
	listenAddresses, listenErr := expandPortRange("--listen", string(c.Listen), c.Count)
	addresses, advertiseErr := expandPortRange("--advertise", string(c.Advertise), c.Count)
	httpAddresses, httpErr := expandPortRange("--http", string(c.HTTP), c.Count)
	if err := cmp.Or(listenErr, advertiseErr, httpErr); err != nil {
		return nil, err
	}
	for index, address := range append(listenAddresses, httpAddresses...) {
		if address == "" {
			continue
		}
		isHTTP := index >= c.Count
		listener, err := security.Listen(address, allowNonLoopback || isHTTP)
		if err != nil {
			return nil, err
		}
		defer listener.Close() // Holding all of them detects overlapping port ranges.
	}
	nodes := make([]localNode, c.Count)
	for index := range nodes {
		directory := filepath.Join(c.DataDir, fmt.Sprintf("node-%d", index))
		nodes[index] = localNode{
			Address: cmp.Or(addresses[index], listenAddresses[index]), HTTPAddress: httpAddresses[index],
			DataDir: directory, PIDFile: directory + ".pid", listenAddress: listenAddresses[index],
		}
	}
	return nodes, nil
}

// expandPortRange returns count addresses with consecutive ports, or count empty strings if firstAddress is empty.
func expandPortRange(flagName, firstAddress string, count int) ([]string, error) {
	addresses := make([]string, count)
	if firstAddress == "" {
		return addresses, nil
	}
	host, firstPort, err := hostport.Parse(firstAddress)
	if maxFirstPort := math.MaxUint16 - count + 1; err != nil || firstPort < 1 || firstPort > maxFirstPort {
		return nil, newUsageError("%s=%s: expected a first port from 1 to %d for %d nodes", flagName, firstAddress, maxFirstPort, count)
	}
	for index := range addresses {
		addresses[index] = hostport.Format(host, firstPort+index)
	}
	return addresses, nil
}

// measureAvailableDisk returns the free space of the volume plus the size of the files below directory, so that a
// restart does not lower the limits.
func measureAvailableDisk(directory string) (byteCount, error) {
	availableBytes, err := vfs.OS{}.FreeBytes(directory)
	if err != nil {
		return 0, err
	}
	err = filepath.Walk(directory+string(filepath.Separator), func(_ string, info fs.FileInfo, walkErr error) error {
		if walkErr == nil { // An unreadable entry, such as lost+found, holds no node's data.
			availableBytes += info.Size()
		}
		return nil
	})
	return byteCount(availableBytes), err
}

func (c *nodesCommand) buildSharedArguments(global *commandLine) []string {
	return []string{
		"node", "--zone=" + c.Zone, "--host=" + c.Host,
		fmt.Sprintf("--max-memory-bytes=%d", int64(c.MaxMemoryBytes)/int64(c.Count)),
		fmt.Sprintf("--max-disk-bytes=%d", max(1, int64(c.MaxDiskBytes)/int64(c.Count))),
		"--commit-interval=" + c.CommitInterval.String(),
		"--recovery-grace-period=" + c.RecoveryGracePeriod.String(),
		"--insecure=" + strconv.FormatBool(c.Insecure), "--pprof=" + strconv.FormatBool(c.Pprof),
		"--log-level=" + global.LogLevel.String(), "--log-format=" + string(global.LogFormat),
	}
}

func (c *nodesCommand) superviseNodes(ctx context.Context, logger *slog.Logger, nodes []localNode, sharedArguments []string) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	group, err := process.NewGroup()
	if err != nil {
		return err
	}
	defer group.Close()
	threadCount := (runtime.GOMAXPROCS(0) + c.Count - 1) / c.Count
	environment := process.BuildEnvironment(c.getFiles().Environment(), []string{fmt.Sprintf("GOMAXPROCS=%d", threadCount)})
	tasks, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		tasks.Go(func() error {
			return node.supervise(ctx, logger, c.RestartDelay, func() (*process.Child, error) {
				command := exec.Command(binary, sharedArguments...)
				command.Args = append(command.Args, "--data-dir="+node.DataDir, "--listen="+node.listenAddress, "--advertise="+node.Address)
				if node.HTTPAddress != "" {
					command.Args = append(command.Args, "--http="+node.HTTPAddress)
				}
				command.Env, command.Stderr = environment, os.Stderr
				return group.Start(command)
			})
		})
	}
	tasks.Go(func() error { return c.printWhenListening(ctx, nodes) })
	return tasks.Wait()
}

// supervise keeps the node running until ctx ends, and then drains it.
func (n localNode) supervise(ctx context.Context, logger *slog.Logger, restartDelay time.Duration, start func() (*process.Child, error)) error {
	for isFirstRun := true; ; isFirstRun = false {
		err := n.runOnce(ctx, logger, start)
		if exitErr, ok := errors.AsType[*exec.ExitError](err); ok && exitErr.ExitCode() == exitUsage && isFirstRun {
			return newUsageError("node %s refused its flags", n.Address)
		}
		if err != nil || ctx.Err() == nil {
			logger.Warn("node exited", "node", n.Address, "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(restartDelay):
		}
	}
}

func (n localNode) runOnce(ctx context.Context, logger *slog.Logger, start func() (*process.Child, error)) error {
	child, err := start()
	if err != nil {
		return err
	}
	if err := os.WriteFile(n.PIDFile, fmt.Appendln(nil, child.PID()), 0o600); err != nil {
		logger.Warn("cannot write PID file", "error", err) // A node must run on a full volume too.
	}
	defer os.Remove(n.PIDFile)
	defer context.AfterFunc(ctx, func() { _ = child.Terminate() })()
	return child.Wait()
}

func (c *nodesCommand) printWhenListening(ctx context.Context, nodes []localNode) error {
	for index := 0; index < len(nodes); {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", nodes[index].listenAddress)
		switch {
		case err == nil:
			_ = connection.Close()
			index++
		case ctx.Err() != nil:
			return nil
		default:
			time.Sleep(listenPollInterval)
		}
	}
	return c.printResult(map[string][]localNode{"nodes": nodes}, func(output io.Writer) {
		for _, node := range nodes {
			fmt.Fprintln(output, node.Address)
		}
	})
}
