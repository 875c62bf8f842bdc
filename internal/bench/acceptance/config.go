// Package acceptance runs the main job's load through a fixed schedule of faults, on one machine or on a fleet.
//
// Every machine derives the same schedule from the same Config, starts its own servers, and applies each fault to its
// own processes only. The package needs Linux.
package acceptance

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

const (
	// zoneCount gives every group one member in each zone.
	zoneCount        = quorum.MemberCount
	maxHostNodeCount = 1000
	maxGatewayCount  = 1000
)

// Config describes a test. Every machine of a fleet needs the same values, except for Fleet.Host and the paths.
type Config struct {
	// Binary is the quoreg command that runs the servers and the administrative commands.
	Binary string
	// IsOtherBinary means that Binary may be another release than the running program.
	IsOtherBinary bool
	// DataDirectory receives a temporary directory for the nodes' data.
	DataDirectory string
	// OutputDirectory, unless empty, receives the servers' logs, and the profiles and metrics of ProfilePhase.
	OutputDirectory string
	ProfilePhase    string
	// NodeCount is the number of nodes of all machines together.
	NodeCount int
	// Each worker machine uses ClientCount Go clients or, if that is 0, GatewayCount gateways.
	GatewayCount, ClientCount int
	// IsAsync makes Go clients use GetAsync and PutAsync.
	IsAsync bool
	// DividesWrites sends each write to the gateway or client that serves its range of name hashes.
	DividesWrites           bool
	UsesTLS                 bool
	NodeFlags, GatewayFlags []string

	Dataset loadgen.Dataset
	// Load describes the steady traffic. Its Duration is that of the steady phase.
	Load loadgen.Load
	// FaultNames selects elements of ListFaultNames. The faults run in the order of that list.
	FaultNames    []string
	FaultDuration time.Duration
	// FaultGap is additional time between the window after a fault and the next fault.
	FaultGap time.Duration

	// Fleet is the zero value for a test on one machine.
	Fleet Fleet
	// Progress receives a line for each step and each second.
	Progress io.Writer
}

// Fleet describes the machines of a test.
type Fleet struct {
	// NodeHosts[i] runs nodes in zone i modulo zoneCount. WorkerHosts run the gateways and the generators.
	NodeHosts, WorkerHosts []string
	// Host is this machine's element of NodeHosts, WorkerHosts or both.
	Host string
	// FirstPort starts the range of ports that each machine uses.
	FirstPort int
	// CertificateDirectory holds the files of "quoreg certs".
	CertificateDirectory string
}

func (f Fleet) isEnabled() bool { return len(f.NodeHosts)+len(f.WorkerHosts) > 0 }

// listHosts returns each machine once.
func (f Fleet) listHosts() []string { return sortUnique(slices.Concat(f.NodeHosts, f.WorkerHosts)) }

func sortUnique(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

func (c *Config) countNodeHosts() int { return cmp.Or(len(c.Fleet.NodeHosts), zoneCount) }

func isWholeSeconds(duration, lowest time.Duration) bool {
	return duration >= lowest && duration <= time.Hour && duration%time.Second == 0
}

// Validate returns an error that names the flag of the first invalid value.
func (c *Config) Validate() error {
	for _, name := range c.FaultNames {
		if !slices.Contains(ListFaultNames(), name) {
			return fmt.Errorf("--faults has %q, expected some of %s", name, strings.Join(ListFaultNames(), ","))
		}
	}
	err := cmp.Or(c.validateFleet(), c.Dataset.Validate(), c.Load.Validate(), c.Load.ValidateWatchers(c.Dataset))
	if err != nil {
		return err
	}
	_, isPhase := planSchedule(c).findPhase(c.ProfilePhase)
	hostCount := c.countNodeHosts()
	switch {
	case runtime.GOOS != "linux":
		return fmt.Errorf("the operating system is %s, expected linux", runtime.GOOS)
	case c.NodeCount < hostCount || c.NodeCount%hostCount != 0 || c.NodeCount > hostCount*maxHostNodeCount:
		return fmt.Errorf("--nodes=%d: expected a multiple of %d, up to %d", c.NodeCount, hostCount,
			hostCount*maxHostNodeCount)
	case c.GatewayCount < 1 || c.GatewayCount > maxGatewayCount:
		return fmt.Errorf("--gateways=%d: expected 1 to %d", c.GatewayCount, maxGatewayCount)
	case c.Dataset.RegionCount == 0 && slices.Contains(c.FaultNames, report.FaultStadium):
		return fmt.Errorf("--faults=%s needs --regions", report.FaultStadium)
	case c.Dataset.RegionCount > 0 && c.DividesWrites:
		return fmt.Errorf("--regions=%d divides the writes by region, and excludes --divide-writes",
			c.Dataset.RegionCount)
	case c.ClientCount < 0:
		return fmt.Errorf("--clients=%d: expected at least 0", c.ClientCount)
	case !isWholeSeconds(c.Load.Duration, time.Second) || !isWholeSeconds(c.FaultDuration, time.Second):
		return fmt.Errorf("--duration=%v, --fault-duration=%v: expected whole seconds from 1s to 1h", c.Load.Duration,
			c.FaultDuration)
	case !isWholeSeconds(c.FaultGap, 0):
		return fmt.Errorf("--fault-gap=%v: expected whole seconds from 0s to 1h", c.FaultGap)
	case c.ProfilePhase != "" && !isPhase:
		return fmt.Errorf("--profile=%q: expected steady, one of --faults, or after-FAULT", c.ProfilePhase)
	case c.ProfilePhase != "" && c.OutputDirectory == "":
		return fmt.Errorf("--profile=%q needs --output-dir", c.ProfilePhase)
	}
	return nil
}

func (c *Config) validateFleet() error {
	fleet := c.Fleet
	portCount := c.countHostPorts() + serverRange{count: c.GatewayCount}.countPorts()
	switch {
	case !fleet.isEnabled():
		return nil
	case len(fleet.NodeHosts) == 0 || len(fleet.NodeHosts)%zoneCount != 0 || len(fleet.WorkerHosts) == 0:
		return fmt.Errorf("got %d --node-hosts and %d --worker-hosts, expected a multiple of %d and at least 1",
			len(fleet.NodeHosts), len(fleet.WorkerHosts), zoneCount)
	case len(sortUnique(fleet.NodeHosts)) < len(fleet.NodeHosts):
		return fmt.Errorf("--node-hosts=%q: expected each host once", fleet.NodeHosts)
	case len(sortUnique(fleet.WorkerHosts)) < len(fleet.WorkerHosts):
		return fmt.Errorf("--worker-hosts=%q: expected each host once", fleet.WorkerHosts)
	case !slices.Contains(fleet.listHosts(), fleet.Host):
		return fmt.Errorf("--host=%q: expected one of --node-hosts or --worker-hosts", fleet.Host)
	case fleet.FirstPort < 1 || fleet.FirstPort+portCount > math.MaxUint16:
		return fmt.Errorf("--first-port=%d: expected the first of %d ports", fleet.FirstPort, portCount)
	case c.Load.StartTime.IsZero() || !c.UsesTLS || fleet.CertificateDirectory == "":
		return fmt.Errorf("--host=%q needs TLS, and the same --start-at and --certs as the other machines", fleet.Host)
	}
	return nil
}
