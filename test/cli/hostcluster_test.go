package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

type supervisedNode struct {
	Address   string `json:"address"`
	PIDFile   string `json:"pid_file"`
	IsRemoved bool   `json:"is_removed"`
}

// readPID returns 0 while the node does not run.
func (n supervisedNode) readPID() int {
	content, _ := os.ReadFile(n.PIDFile)
	pid, _ := strconv.Atoi(strings.TrimSpace(string(content)))
	return pid
}

func (n supervisedNode) sendSignal(t *testing.T, signal syscall.Signal) (pid int) {
	t.Helper()
	testkit.WaitUntil(t, n.Address+" has a PID", func() bool {
		pid = n.readPID()
		return pid > 0
	})
	testkit.RequireNoError(t, syscall.Kill(pid, signal))
	return pid
}

// storageHost is a nodes command with a host name, a zone and a data directory of its own.
type storageHost struct {
	shell      shell
	name       string
	arguments  []string
	supervisor *process.Child
	nodes      []supervisedNode
	// monitor has the address of --host-http.
	monitor *localcluster.Server
}

func startStorageHost(s shell, name, zone string, nodeCount int) *storageHost {
	s.t.Helper()
	monitor := &localcluster.Server{HTTPAddress: reservePorts(s.t, 1).Address}
	h := &storageHost{shell: s.withVariable("QUOREG_HOST_HTTP=" + monitor.HTTPAddress), name: name, monitor: monitor}
	h.arguments = []string{
		"nodes", "--host", name, "--zone", zone, "--listen", reservePorts(s.t, nodeCount).Address,
		"--data-dir", filepath.Join(s.directory, name), "--max-memory-bytes=600MB", "--restart-delay=10ms",
	}
	h.start(nodeCount)
	return h
}

func (h *storageHost) start(nodeCount int) {
	h.shell.t.Helper()
	supervisor, output := startServer[struct{ Nodes []supervisedNode }](h.shell,
		append(h.arguments, fmt.Sprint("--count=", nodeCount))...)
	h.supervisor, h.nodes = supervisor, output.Nodes
}

func (h *storageHost) stop() { testkit.RequireNoError(h.shell.t, h.supervisor.Terminate()) }

func (h *storageHost) restart() {
	h.stop()
	h.start(len(h.nodes))
}

func (h *storageHost) kill() {
	testkit.RequireNoError(h.shell.t, h.supervisor.Signal(os.Kill))
	for _, node := range h.nodes {
		testkit.WaitUntil(h.shell.t, node.Address+" is closed", func() bool { return !isListening(node.Address) })
	}
}

// waitForCheck waits until path fails with expectedFailure, or succeeds if that is empty.
func (h *storageHost) waitForCheck(path, expectedFailure string) {
	t := h.shell.t
	t.Helper()
	testkit.WaitUntil(t, fmt.Sprintf("%s of %s reports %q", path, h.name, expectedFailure), func() bool {
		body, err := h.monitor.FetchHTTP(t.Context(), path)
		return (err == nil) == (expectedFailure == "") && strings.Contains(body, expectedFailure)
	})
}

// startHostSet starts one host in each of five zones, and returns the addresses of their nodes as one list.
func startHostSet(s shell, namePrefix string, nodeCount int) (hosts []*storageHost, addresses string) {
	for index := range 5 {
		hosts = append(hosts, startStorageHost(s, fmt.Sprint(namePrefix, index), fmt.Sprint("zone-", index), nodeCount))
		for _, node := range hosts[index].nodes {
			addresses += node.Address + " "
		}
	}
	return hosts, addresses
}

// startHostCluster forms nodeCount groups, each with one member on each of the hosts host-0 to host-4.
func startHostCluster(t *testing.T, nodeCount int) (shell, []*storageHost) {
	s := newShell(t)
	hosts, addresses := startHostSet(s, "host-", nodeCount)
	s.expectExit(0, "", "init", addresses, "--shard-count=16")
	return s.withVariable("QUOREG_SEEDS=" + addresses), hosts
}

func (s shell) getClusterStatus() (status admin.Status) {
	s.t.Helper()
	testkit.RequireNoError(s.t, json.Unmarshal([]byte(s.expectExit(0, "", "status", "--json")), &status))
	return status
}

// findPeers returns the group of member, and its node on each of hosts.
func (s shell) findPeers(member supervisedNode, hosts []*storageHost) (group string, peers []supervisedNode) {
	groupByAddress := make(map[string]string)
	for _, node := range s.getClusterStatus().Nodes {
		groupByAddress[node.Address] = node.Group
	}
	for _, host := range hosts {
		for _, node := range host.nodes {
			if groupByAddress[node.Address] == groupByAddress[member.Address] {
				peers = append(peers, node)
			}
		}
	}
	return groupByAddress[member.Address], peers
}

// requireText runs a command, and checks its exit code and that stdout or stderr contains expectedText.
func (s shell) requireText(expectedCode int, expectedText string, arguments ...string) {
	s.t.Helper()
	command := s.newCommand(arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedText) {
		s.t.Fatalf("quoreg %q: %v: %s\nexpected exit code %d and %q", arguments, err, output, expectedCode, expectedText)
	}
}

// runUnderLoad runs procedure while four callers rewrite and read back 250 names each. A failed operation or a value
// other than the latest fails the test.
func runUnderLoad(t *testing.T, seed string, procedure func()) {
	client, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: []string{seed}, Timeout: 10 * time.Second})
	testkit.RequireNoError(t, err)
	defer client.Close()
	var callers sync.WaitGroup
	var isStopped atomic.Bool
	var iterationCount atomic.Int64
	defer callers.Wait()
	defer isStopped.Store(true)
	for callerIndex := range 4 {
		names := make([]string, 250)
		for index := range names {
			names[index] = fmt.Sprintf("driver/%d/%d", callerIndex, index)
		}
		callers.Go(func() {
			for !isStopped.Load() && !t.Failed() {
				if err := writeAndVerify(t, client, names, fmt.Sprint(iterationCount.Add(1))); err != nil {
					t.Errorf("load: %.500v", err)
				}
			}
		})
	}
	waitForIterations := func() {
		expected := iterationCount.Load() + 12
		testkit.WaitUntil(t, "the load progresses", func() bool { return iterationCount.Load() >= expected || t.Failed() })
	}
	waitForIterations()
	procedure()
	waitForIterations()
}

func writeAndVerify(t *testing.T, client *quoreg.Client, names []string, value string) error {
	entries := make([]quoreg.Entry, len(names))
	for index, name := range names {
		entries[index] = quoreg.Entry{Name: name, Value: []byte(value)}
	}
	if err := errors.Join(client.PutMany(t.Context(), entries)...); err != nil {
		return err
	}
	time.Sleep(10 * time.Millisecond)
	for index, result := range client.GetMany(t.Context(), names) {
		if result.Err != nil || string(result.Value) != value {
			return errors.Join(result.Err, fmt.Errorf("%s = %q, expected %q", names[index], result.Value, value))
		}
	}
	return nil
}
