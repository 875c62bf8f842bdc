package stress

import (
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var (
	groupCount = flag.Int("groups", 8, "number of nodes on each of the five hosts")
	seedCount  = flag.Int("seeds", quorum.MemberCount, "number of hosts whose first node is a seed")
)

const firstNodePort, hostHTTPPort = 22000, 22900

// hostCluster is five "quoreg nodes" processes with TLS, each on its own loopback address.
type hostCluster struct {
	b                 *testing.B
	binary, directory string
	// groups holds the processes of each host.
	groups [quorum.MemberCount]*process.Group
	seeds  []string
}

func formatHost(hostIndex int) string { return fmt.Sprint("127.0.0.", 11+hostIndex) }

func startHostCluster(b *testing.B) *hostCluster {
	c := &hostCluster{b: b, binary: os.Getenv(localcluster.BinaryVariable), directory: b.TempDir()}
	c.runCommand("certs", "--output-dir", c.directory)
	var addresses []string
	for hostIndex := range c.groups {
		c.startHost(hostIndex)
		b.Cleanup(func() { c.killHost(hostIndex) })
		for offset := range *groupCount {
			addresses = append(addresses, hostport.Format(formatHost(hostIndex), firstNodePort+offset))
		}
		c.seeds = append(c.seeds, hostport.Format(formatHost(hostIndex), firstNodePort))
	}
	c.seeds = c.seeds[:*seedCount]
	for _, address := range addresses {
		testkit.WaitUntil(b, address+" listens", func() bool {
			connection, err := net.Dial("tcp", address)
			return err == nil && connection.Close() == nil
		})
	}
	c.runCommand(append([]string{"init"}, addresses...)...)
	for hostIndex := range c.groups {
		c.waitUntilReady(hostIndex)
	}
	return c
}

func (c *hostCluster) getTLSFiles(name string) security.Files {
	prefix := filepath.Join(c.directory, name)
	return security.Files{Certificate: prefix + ".crt", Key: prefix + ".key", CA: filepath.Join(c.directory, "ca.crt")}
}

func (c *hostCluster) runCommand(arguments ...string) {
	command := exec.Command(c.binary, arguments...)
	command.Env = process.BuildEnvironment(c.getTLSFiles("admin").Environment())
	if output, err := command.CombinedOutput(); err != nil {
		c.b.Fatalf("quoreg %s: %v: %s", arguments[0], err, output)
	}
}

// startHost leaves the port of the relay to the supervisor, so each start has another one.
func (c *hostCluster) startHost(hostIndex int) {
	name, host := fmt.Sprint("host-", hostIndex), formatHost(hostIndex)
	command := exec.Command(c.binary, "nodes", fmt.Sprint("--count=", *groupCount), "--host", name, "--zone", name,
		"--data-dir", filepath.Join(c.directory, name), "--listen", hostport.Format(host, firstNodePort),
		"--host-http", hostport.Format(host, hostHTTPPort))
	command.Env = process.BuildEnvironment(c.getTLSFiles("node").Environment(),
		[]string{fmt.Sprint("GOMAXPROCS=", max(runtime.NumCPU()/2, 1))})
	group, err := process.NewGroup()
	testkit.RequireNoError(c.b, err)
	c.groups[hostIndex] = group
	_, err = group.Start(command)
	testkit.RequireNoError(c.b, err)
}

// killHost returns when the nodes have ended too.
func (c *hostCluster) killHost(hostIndex int) {
	c.groups[hostIndex].Close()
	testkit.WaitUntil(c.b, "the ports of "+formatHost(hostIndex)+" are closed", func() bool {
		return countSockets(c.b, "listening", "src", formatHost(hostIndex)) == 0
	})
}

func (c *hostCluster) waitUntilReady(hostIndex int) {
	monitor := localcluster.Server{HTTPAddress: hostport.Format(formatHost(hostIndex), hostHTTPPort)}
	testkit.WaitUntil(c.b, monitor.HTTPAddress+" is ready", func() bool {
		_, err := monitor.FetchHTTP(c.b.Context(), "/readyz")
		return err == nil
	})
}

// countSockets returns the number of TCP sockets in state that match the filter of ss.
func countSockets(b *testing.B, state string, filter ...string) int {
	output, err := exec.Command("ss", append([]string{"-Htn", "state", state}, filter...)...).Output()
	testkit.RequireNoError(b, err)
	return strings.Count(string(output), "\n")
}
