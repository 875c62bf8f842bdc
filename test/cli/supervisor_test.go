package cli_test

import (
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

type devOutput struct {
	Processes []struct {
		Address string
		PID     int
	}
}

func isListening(address string) bool {
	connection, err := net.Dial("tcp", address)
	if err == nil {
		_ = connection.Close()
	}
	return err == nil
}

func TestDevKeepsDataAndLeavesNoProcess(t *testing.T) {
	nodePorts, gatewayPort := reservePorts(t, 5), reservePorts(t, 1)
	s := newShell(t, nodePorts.Address)
	s.expectExit(0, "", "version") // Builds the binary while the ports are reserved.
	nodePorts.Release()            // The dev command reserves them itself.
	gatewayPort.Release()
	s = s.withVariable("QUOREG_GATEWAY_LISTEN=" + gatewayPort.Address)

	dev, output := startServer[devOutput](s, "dev", "--listen", nodePorts.Address)
	s.expectOutput("", "put", "driver/1", "available")
	s.expectExit(1, "in use by another process", "dev")
	testkit.RequireNoError(t, dev.Signal(os.Interrupt))
	testkit.RequireNoError(t, dev.Wait())
	for _, server := range output.Processes {
		if syscall.Kill(server.PID, 0) == nil {
			t.Errorf("PID %d exists after SIGINT", server.PID)
		}
	}

	s.expectExit(2, "holds a cluster with --groups=1", "dev", "--groups", "2")
	dev, output = startServer[devOutput](s, "dev")
	s.expectOutput("available", "get", "driver/1")
	testkit.RequireNoError(t, syscall.Kill(output.Processes[0].PID, syscall.SIGSTOP))
	testkit.RequireNoError(t, dev.Signal(os.Kill))
	for _, server := range output.Processes {
		testkit.WaitUntil(t, server.Address+" is closed", func() bool { return !isListening(server.Address) })
	}
}

func TestNodesDividesLimitsAndRestartsAKilledNode(t *testing.T) {
	t.Parallel()
	firstAddress := reservePorts(t, 5).Address
	s := newShell(t, firstAddress)
	supervisor, output := startServer[struct {
		Nodes []struct {
			Address     string `json:"address"`
			HTTPAddress string `json:"http_address"`
			PIDFile     string `json:"pid_file"`
		}
	}](s, "nodes", "--count=5", "--data-dir=data", "--listen", firstAddress, "--http", reservePorts(t, 5).Address,
		"--max-memory-bytes=500MB", "--max-disk-bytes=250 mb", "--restart-delay=10ms")
	initArguments := []string{"init"}
	for _, node := range output.Nodes {
		initArguments = append(initArguments, node.Address)
	}
	s.expectExit(0, "", initArguments...)
	s.expectOutput("", "put", "driver/1", "available")

	lastNode := &localcluster.Server{HTTPAddress: output.Nodes[4].HTTPAddress}
	isReady := func() bool {
		_, err := lastNode.FetchHTTP(t.Context(), "/readyz")
		return err == nil
	}
	testkit.WaitUntil(t, "the node is ready", isReady)
	samples := scrapeMetrics(t, lastNode)
	for resource, expected := range map[string]float64{"memory": 100e6, "disk": 50e6} {
		actual := samples["quoreg_node_"+resource+"_bytes"] + samples["quoreg_node_"+resource+"_free_bytes"]
		if actual != expected {
			t.Errorf("%s limit of one node = %v, expected %v", resource, actual, expected)
		}
	}

	readPID := func() int {
		content, _ := os.ReadFile(filepath.Join(s.directory, output.Nodes[4].PIDFile)) // Absent between two runs.
		pid, _ := strconv.Atoi(strings.TrimSpace(string(content)))
		return pid
	}
	killedPID := readPID()
	if killedPID <= 0 {
		t.Fatalf("%s holds no PID", output.Nodes[4].PIDFile)
	}
	testkit.RequireNoError(t, syscall.Kill(killedPID, syscall.SIGKILL))
	testkit.WaitUntil(t, "a new process serves", func() bool {
		pid := readPID()
		return pid > 0 && pid != killedPID && isReady()
	})

	testkit.RequireNoError(t, supervisor.Terminate())
	for _, node := range output.Nodes {
		if isListening(node.Address) {
			t.Errorf("%s listens after SIGTERM", node.Address)
		}
	}
}

func TestF128DevKeepsTheAddressOfItsGateway(t *testing.T) {
	nodePorts, gatewayPorts := reservePorts(t, 5), []localcluster.Reservation{reservePorts(t, 1), reservePorts(t, 1)}
	s := newShell(t)
	s.expectExit(0, "", "version") // Builds the binary while the ports are reserved.
	nodePorts.Release()            // The dev command reserves them itself.
	for _, port := range gatewayPorts {
		port.Release()
		for _, flags := range [][]string{{"--listen", nodePorts.Address, "--gateway-listen", port.Address}, nil} {
			dev, output := startServer[devOutput](s, append([]string{"dev"}, flags...)...)
			if actual := output.Processes[5].Address; actual != port.Address {
				t.Errorf("gateway of dev %q listens at %s, expected %s", flags, actual, port.Address)
			}
			testkit.RequireNoError(t, dev.Signal(os.Interrupt))
			testkit.RequireNoError(t, dev.Wait())
		}
	}
}
