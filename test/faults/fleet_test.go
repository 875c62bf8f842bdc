package faults

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/google/renameio/v2"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// fleetGroupCount is the lowest number of groups at which coordinators use relays.
const fleetGroupCount = 5

// fleet is a cluster on five hosts. A host is one "quoreg nodes" process, with a relay and one member of each group.
type fleet struct {
	*testCluster
	fleetOptions
	hosts []fleetHost
	// relays has the relay of host I in place of node I, for its metrics.
	relays *testCluster
	// spareAddresses are five nodes that are in no group and on no host.
	spareAddresses []string
}

type fleetHost struct {
	supervisor  *localcluster.Server
	nodeIndexes []int
}

// startFleet uses TLS. The first two gateways wait for a quorum, as the Go clients do, and the third often times out.
func startFleet(t *testing.T, options fleetOptions) *fleet {
	c := startCluster(t, localcluster.Options{TLS: true, SkipInit: true})
	f := &fleet{testCluster: c, fleetOptions: options, spareAddresses: c.Seeds()}
	f.relays = &testCluster{Cluster: new(localcluster.Cluster), t: t}
	group, err := process.NewGroup()
	testkit.RequireNoError(t, err)
	t.Cleanup(group.Close)
	for range allMembers {
		f.addHost(group)
	}
	f.waitForEndpoint("/livez", allMembers...)
	initCommand := []string{"init", fmt.Sprint("--hash-tags=", f.hasHashTags)}
	f.runCommand(append(initCommand, f.Seeds()[len(f.spareAddresses):]...)...)
	f.waitForEndpoint("/readyz", allMembers...)
	for index, flags := range [][]string{
		{"--timeout", progressTimeout.String()},
		{"--timeout", progressTimeout.String(), "--batch-interval=4ms"},
		{"--timeout", shortTimeout.String()},
	} {
		gateway, err := f.AddGateway(t.Context(), flags...)
		testkit.RequireNoError(t, err)
		if binary, isReplaced := f.gatewayBinaries[index]; isReplaced {
			gateway.Arguments[0] = binary
			testkit.RequireNoError(t, gateway.Restart(t.Context()))
			testkit.RequireNoError(t, gateway.WaitUntilReady(t.Context()))
		}
	}
	return f
}

func (f *fleet) addHost(group *process.Group) {
	ports, err := localcluster.ReservePortRange(2*fleetGroupCount + 1)
	testkit.RequireNoError(f.t, err)
	f.t.Cleanup(ports.Release)
	getAddress := func(offset int) string {
		first := netip.MustParseAddrPort(ports.Address)
		return netip.AddrPortFrom(first.Addr(), first.Port()+uint16(offset)).String()
	}
	supervisor := localcluster.NewServer(group)
	supervisor.Name = fmt.Sprint("host-", len(f.hosts))
	supervisor.DataDirectory = filepath.Join(f.Directory, supervisor.Name)
	supervisor.LogPath = supervisor.DataDirectory + ".log"
	supervisor.Environment = process.BuildEnvironment(f.GetTLSFiles("node").Environment())
	binaryLink := supervisor.DataDirectory + "-quoreg"
	testkit.RequireNoError(f.t, os.Symlink(cmp.Or(f.hostBinaries[len(f.hosts)], f.Binary), binaryLink))
	supervisor.Arguments = []string{
		binaryLink, "nodes", "--count", strconv.Itoa(fleetGroupCount), "--data-dir", supervisor.DataDirectory,
		"--host", supervisor.Name, "--zone", supervisor.Name, "--restart-delay", "100ms",
		"--listen", getAddress(0), "--http", getAddress(fleetGroupCount),
		"--relay-http", getAddress(2 * fleetGroupCount),
	}
	testkit.RequireNoError(f.t, supervisor.Start())
	host := fleetHost{supervisor: supervisor}
	for index := range fleetGroupCount {
		host.nodeIndexes = append(host.nodeIndexes, len(f.Nodes))
		f.Nodes = append(f.Nodes, &localcluster.Server{
			Name: supervisor.Name, Address: getAddress(index), HTTPAddress: getAddress(fleetGroupCount + index),
			DataDirectory: filepath.Join(supervisor.DataDirectory, fmt.Sprint("node-", index)),
			LogPath:       supervisor.LogPath,
		})
	}
	f.hosts = append(f.hosts, host)
	f.relays.Nodes = append(f.relays.Nodes, &localcluster.Server{HTTPAddress: getAddress(2 * fleetGroupCount)})
}

func (f *fleet) listNodes(hostIndexes ...int) (nodeIndexes []int) {
	for _, hostIndex := range hostIndexes {
		nodeIndexes = append(nodeIndexes, f.hosts[hostIndex].nodeIndexes...)
	}
	return nodeIndexes
}

func (f *fleet) waitForEndpoint(path string, hostIndexes ...int) {
	f.t.Helper()
	for _, index := range f.listNodes(hostIndexes...) {
		waitForServer(f.t, f.Nodes[index], path)
	}
	for _, hostIndex := range hostIndexes {
		waitForServer(f.t, f.relays.Nodes[hostIndex], "/livez")
	}
}

func waitForServer(t *testing.T, server *localcluster.Server, path string) {
	t.Helper()
	testkit.WaitUntil(t, server.HTTPAddress+path+" succeeds", func() bool {
		_, err := server.FetchHTTP(t.Context(), path)
		return err == nil
	})
}

// signalChildren sends signal to the children of each host whose PID file matches pattern.
func (f *fleet) signalChildren(signal syscall.Signal, pattern string, hostIndexes ...int) {
	f.t.Helper()
	for _, hostIndex := range hostIndexes {
		paths, err := filepath.Glob(filepath.Join(f.hosts[hostIndex].supervisor.DataDirectory, pattern+".pid"))
		if err != nil || len(paths) == 0 {
			f.t.Fatalf("PID files of host %d that match %q = %q, %v, expected at least one",
				hostIndex, pattern, paths, err)
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			testkit.RequireNoError(f.t, err)
			processID, err := strconv.Atoi(strings.TrimSpace(string(content)))
			testkit.RequireNoError(f.t, err)
			testkit.RequireNoError(f.t, syscall.Kill(processID, signal))
		}
	}
}

// killHosts kills the nodes and relays. Their supervisors stay paused, and so restart nothing, until startHosts.
func (f *fleet) killHosts(hostIndexes ...int) {
	var rolledBackHosts []int
	for _, hostIndex := range hostIndexes {
		testkit.RequireNoError(f.t, f.hosts[hostIndex].supervisor.Pause())
		if f.alternatesVersions && f.switchVersion(f.hosts[hostIndex]) == *releasedBinary {
			rolledBackHosts = append(rolledBackHosts, hostIndex)
		}
	}
	f.signalChildren(syscall.SIGKILL, "*", hostIndexes...)
	for _, index := range f.listNodes(rolledBackHosts...) {
		f.detachNode(f.Nodes[index])
	}
}

// detachNode takes the documented step between a crash and a rollback.
func (f *fleet) detachNode(node *localcluster.Server) {
	var err error
	testkit.WaitUntil(f.t, "the killed node has released its directory", func() bool {
		_, err = f.RunCommand(f.t.Context(), "detach", "--data-dir", node.DataDirectory)
		return err == nil || !strings.Contains(err.Error(), "locked")
	})
	testkit.RequireNoError(f.t, err)
}

// switchVersion makes host start its next children from the other one of the current and the released binary.
func (f *fleet) switchVersion(host fleetHost) (nextBinary string) {
	binaryLink, nextBinary := host.supervisor.Arguments[0], f.Binary
	binary, err := os.Readlink(binaryLink)
	testkit.RequireNoError(f.t, err)
	if binary == f.Binary {
		nextBinary = *releasedBinary
	}
	testkit.RequireNoError(f.t, renameio.Symlink(nextBinary, binaryLink))
	return nextBinary
}

func (f *fleet) startHosts(hostIndexes ...int) {
	for _, hostIndex := range hostIndexes {
		testkit.RequireNoError(f.t, f.hosts[hostIndex].supervisor.Resume())
	}
	f.waitForEndpoint("/livez", hostIndexes...)
}

func (f *fleet) recoverHosts(hostIndexes ...int) {
	f.startHosts(hostIndexes...)
	f.waitForEndpoint("/readyz", hostIndexes...)
}
