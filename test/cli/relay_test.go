package cli_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

type relayedNodesOutput struct {
	Nodes []struct{ Address string }
	Relay struct {
		ListenAddress string `json:"listen_address"`
		PIDFile       string `json:"pid_file"`
	}
}

func fetchStatus(address string, target wire.Target) (wire.NodeStatus, error) {
	peer := rpc.NewPeer(platform.System{}, transport.Dialer{}, address, nil)
	defer peer.Close()
	endpoint := rpc.Endpoint{Peer: peer, Target: target, Timeout: 5 * time.Second}
	reply, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
	return reply.Message, err
}

func TestNodesRestartsItsRelayOnTheSamePort(t *testing.T) {
	t.Parallel()
	firstAddress := reservePorts(t, 5).Address
	s := newShell(t, firstAddress)
	// The data directory is too long for the path of a Unix socket.
	supervisor, output := startServer[relayedNodesOutput](s, "nodes", "--count=5", "--listen", firstAddress,
		"--data-dir", strings.Repeat("d", 120), "--max-disk-bytes=250MB", "--restart-delay=10ms")
	initArguments := []string{"init"}
	for _, node := range output.Nodes {
		initArguments = append(initArguments, node.Address)
	}
	s.expectExit(0, "", initArguments...)
	waitForRoutes := func() {
		for _, node := range output.Nodes {
			direct, err := fetchStatus(node.Address, wire.Target{})
			testkit.RequireNoError(t, err)
			if actual := hostport.Format("127.0.0.1", direct.RelayPort); actual != output.Relay.ListenAddress {
				t.Fatalf("%s reports the relay %s, expected %s", node.Address, actual, output.Relay.ListenAddress)
			}
			testkit.WaitUntil(t, node.Address+" answers through the relay", func() bool {
				relayed, err := fetchStatus(output.Relay.ListenAddress, direct.Target)
				return err == nil && relayed.StartID == direct.StartID
			})
		}
	}
	waitForRoutes()

	readPID := func() int {
		content, _ := os.ReadFile(filepath.Join(s.directory, output.Relay.PIDFile)) // Absent between two runs.
		pid, _ := strconv.Atoi(strings.TrimSpace(string(content)))
		return pid
	}
	killedPID := readPID()
	if killedPID <= 0 {
		t.Fatalf("%s holds no PID", output.Relay.PIDFile)
	}
	testkit.RequireNoError(t, syscall.Kill(killedPID, syscall.SIGKILL))
	testkit.WaitUntil(t, "the relay has exited", func() bool { return readPID() != killedPID })
	waitForRoutes()

	testkit.RequireNoError(t, supervisor.Terminate())
	if isListening(output.Relay.ListenAddress) {
		t.Errorf("%s listens after SIGTERM", output.Relay.ListenAddress)
	}
}

func TestRelayFlags(t *testing.T) {
	t.Parallel()
	nodeAddress, relayAddress := reservePorts(t, 2).Address, reservePorts(t, 1).Address
	_, nodePort, _ := strings.Cut(nodeAddress, ":")
	_, relayPort, _ := strings.Cut(relayAddress, ":")
	s := newShell(t)
	buildArguments := func(flags string) []string {
		const command = "nodes --count=2 --data-dir=d --max-disk-bytes=50MB"
		return strings.Fields(command + " --listen=" + nodeAddress + " " + flags)
	}
	s.expectExit(1, "--relay-port="+nodePort, buildArguments("--relay-port="+nodePort)...)
	s.expectExit(2, "--relay-port", buildArguments("--relay-port=65536")...)
	for flags, expectedPort := range map[string]string{"--no-relay": "0", "--count=1 --data-dir=one": "0", "": relayPort} {
		supervisor, _ := startServer[relayedNodesOutput](s, buildArguments(flags+" --relay-port="+relayPort)...)
		status, err := fetchStatus(nodeAddress, wire.Target{})
		if err != nil || strconv.Itoa(status.RelayPort) != expectedPort {
			t.Errorf("%s: relay port = %d, %v; expected %s", flags, status.RelayPort, err, expectedPort)
		}
		testkit.RequireNoError(t, supervisor.Terminate())
	}
}
