package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/bench/acceptance"
	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/network/hostport"
)

// Sessions of the main job. A single Put occupies a goroutine, and 500,000 per second for 20 ms each need 10,000.
const (
	acceptanceReaderCount         = 3000
	acceptancePipelineWriterCount = 500
	acceptanceSingleWriterCount   = 16_000
)

type benchAcceptanceCommand struct {
	Nodes         int           `default:"200" help:"Number of nodes, in five zones."`
	Gateways      int           `default:"8" env:"-" help:"Number of gateways. In a fleet, each worker machine runs an equal share, and at least one."`
	Clients       int           `placeholder:"N" help:"Use this many Go clients per worker machine instead of gateways."`
	DivideWrites  bool          `help:"Divide the writes among all gateways, or among a machine's clients, by name hash."`
	TLS           bool          `name:"tls" default:"true" negatable:"" help:"Use mutual TLS on every connection."`
	Faults        []keyword     `default:"pause,kill" placeholder:"NAME" help:"Faults after the steady phase: all, none, or some of pause, kill, empty, cut, disk, wipe, hot, stadium, roll, double, halve, lose and grow (default: ${default})."`
	FaultDuration time.Duration `default:"10s" help:"Length of each fault. A rolling restart gets three times as long, growth twice, and the loss of a host 15s."`
	FaultGap      time.Duration `placeholder:"DURATION" help:"Additional time between the 5 s after a fault and the next fault."`
	DataDir       string        `placeholder:"DIR" help:"Where to create the temporary directory of the nodes (default: the system's temporary directory)."`
	OutputDir     string        `placeholder:"DIR" help:"Keep the servers' logs, and the files of --profile, here."`
	Profile       keyword       `placeholder:"PHASE" help:"Save CPU profiles and metrics of this phase: steady, FAULT or after-FAULT."`
	ServerBinary  string        `placeholder:"PATH" type:"existingfile" help:"Run the servers from this build of quoreg."`
	NodeFlags     string        `placeholder:"FLAGS" help:"More flags for quoreg nodes, separated by spaces."`
	GatewayFlags  string        `placeholder:"FLAGS" help:"More flags for quoreg gateway, separated by spaces."`

	NodeHosts   []keyword `group:"Fleet" placeholder:"HOST" help:"Machines of the nodes: a multiple of five, which take the zones in turn."`
	WorkerHosts []keyword `group:"Fleet" placeholder:"HOST" help:"Machines of the gateways and generators, which divide --records, --rate, --readers and --writers."`
	Host        keyword   `group:"Fleet" help:"This machine's entry in those lists (default: the host name)."`
	FirstPort   int       `group:"Fleet" default:"7400" help:"First port that each machine uses. It needs about three per node, or five with the fault lose."`
	Certs       string    `group:"Fleet" placeholder:"DIR" help:"A copy of the directory that quoreg certs wrote."`

	datasetFlags
	trafficFlags
	reportFlags
}

func convertKeywords(keywords []keyword) (texts []string) {
	for _, text := range keywords {
		texts = append(texts, strings.Fields(string(text))...)
	}
	return texts
}

func (c *benchAcceptanceCommand) buildFleet() (acceptance.Fleet, error) {
	hostName, err := os.Hostname()
	fleet := acceptance.Fleet{
		NodeHosts: convertKeywords(c.NodeHosts), WorkerHosts: convertKeywords(c.WorkerHosts),
		Host: cmp.Or(string(c.Host), strings.ToLower(hostName)), FirstPort: c.FirstPort, CertificateDirectory: c.Certs,
	}
	for _, host := range slices.Concat(fleet.NodeHosts, fleet.WorkerHosts) {
		if net.ParseIP(host) == nil && !hostport.IsHostName(host) {
			return fleet, fmt.Errorf("invalid host %q: expected an IP address or a DNS name without a port", host)
		}
	}
	return fleet, err
}

func (c *benchAcceptanceCommand) buildConfig() (acceptance.Config, error) {
	fleet, fleetErr := c.buildFleet()
	binary, binaryErr := os.Executable()
	config := acceptance.Config{
		Binary: cmp.Or(c.ServerBinary, binary), IsOtherBinary: c.ServerBinary != "",
		DataDirectory: c.DataDir, OutputDirectory: c.OutputDir, ProfilePhase: string(c.Profile),
		NodeCount: c.Nodes, GatewayCount: c.Gateways, ClientCount: c.Clients, DividesWrites: c.DivideWrites,
		UsesTLS: c.TLS, NodeFlags: strings.Fields(c.NodeFlags), GatewayFlags: strings.Fields(c.GatewayFlags),
		Dataset: c.buildDataset(c.StartAt), Load: c.buildLoad(c.Records, c.Clients == 0),
		FaultNames: convertKeywords(c.Faults), FaultDuration: c.FaultDuration, FaultGap: c.FaultGap,
		IsAsync: c.Mode == "async", Fleet: fleet, Progress: os.Stderr,
	}
	if workerCount := len(fleet.WorkerHosts); workerCount > 0 {
		config.GatewayCount = (c.Gateways + workerCount - 1) / workerCount
	}
	switch strings.Join(config.FaultNames, ",") {
	case "all":
		config.FaultNames = config.ListApplicableFaultNames()
	case "none":
		config.FaultNames = nil
	}
	if c.Mode == "groups" {
		writerCount := acceptanceSingleWriterCount
		if config.Load.Writes.BatchSize > 1 {
			writerCount = acceptancePipelineWriterCount
		}
		config.Load.Reads.SessionCount = cmp.Or(c.Readers, acceptanceReaderCount)
		config.Load.Writes.SessionCount = cmp.Or(c.Writers, writerCount)
	}
	if c.Regions > 0 {
		c.raiseRegionSessionCounts(&config.Load, cmp.Or(c.Clients, config.GatewayCount)*max(len(fleet.WorkerHosts), 1))
	}
	return config, cmp.Or(fleetErr, binaryErr, c.validateTraffic(c.Clients == 0, c.Timestamps), config.Validate())
}

func (c *benchAcceptanceCommand) Run(ctx context.Context) error {
	config, err := c.buildConfig()
	if err != nil {
		return newUsageError("%w", err)
	}
	gatewayRate := 0.0
	if c.Clients == 0 {
		gatewayRate = config.Load.Rate / float64(max(len(c.WorkerHosts), 1))
	}
	loadgen.ConfigureGarbageCollector(gatewayRate)
	result, err := acceptance.Run(ctx, config)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return c.publishReport(result)
}
