package main

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/node/supervisor"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/hostlog"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

const maxLocalNodeCount = 1000

type nodesCommand struct {
	Count        int           `required:"" help:"Number of node processes."`
	RestartDelay time.Duration `default:"1s" help:"Time after which a process that has exited is started again."`
	RelayPort    uint16        `placeholder:"PORT" help:"Port of the relay on the host of --listen (default: a free one)."`
	RelayHTTP    listenAddress `name:"relay-http" placeholder:"ADDR" help:"Like --http, for the relay."`
	HostHTTP     listenAddress `name:"host-http" placeholder:"ADDR" help:"Serve one /readyz, /livez and /metrics for all the nodes and the relay here."`
	NoRelay      bool          `help:"Run no relay. Coordinators then connect to every node, which costs more CPU time."`
	nodeFlags
	outputFlags
}

// localNode describes one node of the nodes command.
type localNode struct {
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address,omitempty"`
	DataDir     string `json:"data_dir"`
	PIDFile     string `json:"pid_file"`
	// IsRemoved reports that the node stays stopped, because its group is removed.
	IsRemoved bool `json:"is_removed,omitempty"`

	listenAddress string
}

// localRelay describes the relay of the nodes command.
type localRelay struct {
	ListenAddress string `json:"listen_address"`
	HTTPAddress   string `json:"http_address,omitempty"`
	PIDFile       string `json:"pid_file"`

	port int
}

// nodesOutput is what the nodes command prints when the nodes listen.
type nodesOutput struct {
	Nodes       []localNode `json:"nodes"`
	Relay       localRelay  `json:"relay,omitzero"`
	HTTPAddress string      `json:"http_address,omitempty"`
}

func (*nodesCommand) Help() string {
	return "Node I uses the directory DIR/node-I, and adds I to the ports of --listen, --advertise and --http. " +
		"--max-memory-bytes, --max-disk-bytes and GOMAXPROCS are totals, which are divided among the nodes. Once " +
		"all listen, their addresses are printed for quoreg init. A --count that omits a member is refused.\n\n" +
		"A relay process lets each gateway or Go client reach all nodes on one connection. A single node has none. " +
		"Clients dial the number of --relay-port on the host of --advertise, so a firewall must admit it, and a " +
		"port mapping must keep it.\n\n" +
		"A process that exits is restarted, unless its group was removed. PIDs are in DIR/node-I.pid and " +
		"DIR/relay.pid. DIR/hostlog holds the latest writes of the nodes, in up to 1/16 of --max-disk-bytes."
}

func (c *nodesCommand) Run(ctx context.Context, logger *slog.Logger, global *commandLine) error {
	if c.Count < 1 || c.Count > maxLocalNodeCount {
		return newUsageError("--count=%d: expected 1 to %d", c.Count, maxLocalNodeCount)
	}
	if c.RestartDelay <= 0 {
		return newUsageError("--restart-delay=%v: expected a positive duration", c.RestartDelay)
	}
	if c.Pprof && c.HTTP == "" && c.RelayHTTP == "" && c.HostHTTP == "" {
		return newUsageError("--pprof needs --http or --relay-http or --host-http")
	}
	credentials, err := c.normalize()
	if err != nil {
		return err
	}
	if c.MaxMemoryBytes/byteCount(c.Count) < minMemoryBytes {
		return newUsageError("--max-memory-bytes=%d: expected at least %d for each of %d nodes",
			c.MaxMemoryBytes, minMemoryBytes, c.Count)
	}
	nodes, err := c.planNodes()
	if err != nil {
		return err
	}
	if c.Count == 1 && !c.NoRelay { // A relay would only add a process to the path of each request.
		c.NoRelay = true
		if c.RelayPort != 0 || c.RelayHTTP != "" {
			logger.Info("--count=1 needs no relay, so --relay-port and --relay-http are unused")
		}
	}
	relay, releasePort, err := c.assignPorts(nodes, credentials != nil || c.Insecure)
	if err != nil {
		return err
	}
	defer releasePort()
	lock, err := lockDirectory(c.DataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := supervisor.CheckOmittedNodes(c.DataDir, nodes[0].Address, c.Count); err != nil {
		return newUsageError("--count=%d would leave out nodes; raise it, or delete their data directories "+
			"once quoreg status no longer lists them:\n%w", c.Count, err)
	}
	if c.MaxDiskBytes == 0 {
		c.MaxDiskBytes, err = measureAvailableDisk(c.DataDir)
		if err != nil {
			return fmt.Errorf("determine the default of --max-disk-bytes: %w", err)
		}
	}
	children, err := c.describeNodes(nodes, global)
	if err != nil {
		return err
	}
	if c.NoRelay {
		return c.superviseChildren(ctx, logger, children, nodesOutput{Nodes: nodes})
	}
	socketPath, removeSocket, err := chooseSocketPath(c.DataDir)
	if err != nil {
		return err
	}
	defer removeSocket()
	for index := range children {
		children[index].Arguments = append(children[index].Arguments,
			"--relay-socket="+socketPath, fmt.Sprintf("--relay-port=%d", relay.port))
	}
	children = append(children, c.describeRelay(relay, socketPath, global))
	return c.superviseChildren(ctx, logger, children, nodesOutput{Nodes: nodes, Relay: relay})
}

// planNodes assigns addresses and directories.
func (c *nodesCommand) planNodes() ([]localNode, error) {
	listenAddresses, listenErr := expandPortRange("--listen", string(c.Listen), c.Count)
	addresses, advertiseErr := expandPortRange("--advertise", string(c.Advertise), c.Count)
	httpAddresses, httpErr := expandPortRange("--http", string(c.HTTP), c.Count)
	if err := cmp.Or(listenErr, advertiseErr, httpErr); err != nil {
		return nil, err
	}
	nodes := make([]localNode, c.Count)
	for index := range nodes {
		directory := supervisor.GetNodeDirectory(c.DataDir, index)
		nodes[index] = localNode{
			Address: cmp.Or(addresses[index], listenAddresses[index]), HTTPAddress: httpAddresses[index],
			DataDir: directory, PIDFile: directory + ".pid", listenAddress: listenAddresses[index],
			IsRemoved: supervisor.IsRemoved(directory),
		}
	}
	return nodes, nil
}

// assignPorts checks that all addresses can be bound together, and holds a port for the relay until release is called.
func (c *nodesCommand) assignPorts(nodes []localNode, allowNonLoopback bool) (_ localRelay, release func(), _ error) {
	listenAddresses, httpAddresses := []string(nil), []string{string(c.RelayHTTP), string(c.HostHTTP)}
	for _, node := range nodes {
		listenAddresses = append(listenAddresses, node.listenAddress)
		httpAddresses = append(httpAddresses, node.HTTPAddress)
	}
	for index, address := range append(listenAddresses, httpAddresses...) {
		if address == "" {
			continue
		}
		isHTTP := index >= len(nodes)
		listener, err := security.Listen(address, allowNonLoopback || isHTTP)
		if err != nil {
			return localRelay{}, nil, err
		}
		defer listener.Close() // Holding all of them detects overlapping port ranges.
	}
	if c.NoRelay {
		return localRelay{}, func() {}, nil
	}
	return c.planRelay(allowNonLoopback)
}

func (c *nodesCommand) planRelay(allowNonLoopback bool) (relay localRelay, releasePort func(), err error) {
	host, _, _ := hostport.Parse(string(c.Listen)) // The flag's type has validated it.
	listener, err := security.Listen(hostport.Format(host, int(c.RelayPort)), allowNonLoopback)
	if err != nil {
		return relay, nil, fmt.Errorf("--relay-port=%d: %w", c.RelayPort, err)
	}
	port := listener.Addr().(*net.TCPAddr).Port
	releasePort, err = holdPort(listener)
	return localRelay{
		ListenAddress: hostport.Format(host, port), HTTPAddress: string(c.RelayHTTP),
		PIDFile: filepath.Join(c.DataDir, "relay.pid"), port: port,
	}, releasePort, err
}

// expandPortRange returns count addresses with consecutive ports, or count empty strings if firstAddress is empty.
func expandPortRange(flagName, firstAddress string, count int) ([]string, error) {
	addresses := make([]string, count)
	if firstAddress == "" {
		return addresses, nil
	}
	host, firstPort, err := hostport.Parse(firstAddress)
	if maxFirstPort := math.MaxUint16 - count + 1; err != nil || firstPort < 1 || firstPort > maxFirstPort {
		return nil, newUsageError("%s=%s: expected a first port from 1 to %d for %d nodes",
			flagName, firstAddress, maxFirstPort, count)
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

// buildSharedArguments returns the flags that the nodes and the relay have in common.
func (c *nodesCommand) buildSharedArguments(listenAddress, httpAddress string, global *commandLine) []string {
	arguments := []string{
		"--listen=" + listenAddress, "--insecure=" + strconv.FormatBool(c.Insecure),
		"--log-level=" + global.LogLevel.String(), "--log-format=" + string(global.LogFormat),
	}
	if httpAddress != "" {
		arguments = append(arguments, "--http="+httpAddress, "--pprof="+strconv.FormatBool(c.Pprof))
	}
	return arguments
}

func (c *nodesCommand) buildEnvironment(threadCount int) []string {
	return process.BuildEnvironment(c.getFiles().Environment(), []string{fmt.Sprintf("GOMAXPROCS=%d", threadCount)})
}

// describeNodes divides the resources of the host among the nodes that are not removed. It fails if a node would
// refuse its flags.
func (c *nodesCommand) describeNodes(planned []localNode, global *commandLine) (children []supervisor.Child, _ error) {
	nodes := slices.DeleteFunc(slices.Clone(planned), func(node localNode) bool { return node.IsRemoved })
	if len(nodes) == 0 {
		return nil, nil
	}
	diskBytes := int64(c.MaxDiskBytes) / int64(len(nodes))
	if diskBytes < storage.MinDiskBytes {
		return nil, newUsageError("--max-disk-bytes=%d: expected at least %d for each of %d nodes",
			c.MaxDiskBytes, storage.MinDiskBytes, len(nodes))
	}
	environment := append(c.buildEnvironment((runtime.GOMAXPROCS(0)+len(nodes)-1)/len(nodes)),
		"QUOREG_SUPERVISOR_ADDRESS="+planned[0].Address, fmt.Sprintf("QUOREG_SUPERVISOR_NODE_COUNT=%d", c.Count))
	if len(c.Seeds) > 0 {
		environment = append(environment, "QUOREG_SEEDS="+strings.Join(c.Seeds, ","))
	}
	if c.Spare {
		environment = append(environment, "QUOREG_SPARE=true")
	}
	for _, node := range nodes {
		if err := (directory.Member{Address: node.Address, Zone: c.Zone, Host: c.Host}).Validate(); err != nil {
			return nil, err
		}
		children = append(children, supervisor.Child{
			Command: "node", Address: node.Address, Environment: environment, PIDFile: node.PIDFile,
			DataDirectory: node.DataDir, ListenAddress: node.listenAddress,
			Arguments: append(c.buildSharedArguments(node.listenAddress, node.HTTPAddress, global),
				"--data-dir="+node.DataDir, "--advertise="+node.Address, "--zone="+c.Zone, "--host="+c.Host,
				fmt.Sprintf("--max-memory-bytes=%d", int64(c.MaxMemoryBytes)/int64(len(nodes))),
				fmt.Sprintf("--max-disk-bytes=%d", diskBytes),
				"--commit-interval="+c.CommitInterval.String(), fmt.Sprintf("--nodes-per-disk=%d", len(nodes)),
				"--recovery-grace-period="+c.RecoveryGracePeriod.String(),
			),
		})
	}
	return children, nil
}

func (c *nodesCommand) describeRelay(relay localRelay, socketPath string, global *commandLine) supervisor.Child {
	arguments := c.buildSharedArguments(relay.ListenAddress, relay.HTTPAddress, global)
	return supervisor.Child{
		Command: "relay", Address: relay.ListenAddress, PIDFile: relay.PIDFile,
		Arguments: append(arguments, "--socket="+socketPath),
		Environment: append(c.buildEnvironment(runtime.GOMAXPROCS(0)), // It uses only as many as its load needs.
			"QUOREG_COMMIT_INTERVAL="+c.CommitInterval.String(), "QUOREG_HOST_DIRECTORY="+c.DataDir,
			fmt.Sprintf("QUOREG_HOST_LOG_MAX_BYTES=%d", hostlog.ComputeMaxBytes(int64(c.MaxDiskBytes)))),
	}
}
