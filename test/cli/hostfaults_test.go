package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF60NodesRestartsFromItsSymbolicLink(t *testing.T) {
	s := newShell(t)
	binary, err := localcluster.BuildBinary()
	testkit.RequireNoError(t, err)
	link, oldRelease := filepath.Join(s.directory, "quoreg"), filepath.Join(s.directory, "quoreg-old")
	// A file that this process wrote could be open in a concurrent fork, which makes its execution fail.
	testkit.RequireNoError(t, exec.Command("cp", binary, oldRelease).Run())
	testkit.RequireNoError(t, os.Symlink(oldRelease, link))
	t.Setenv(localcluster.BinaryVariable, link)
	host := startStorageHost(s, "host", "zone", 1)
	node := host.nodes[0]

	testkit.RequireNoError(t, os.Remove(link))
	testkit.RequireNoError(t, os.Symlink(binary, link))
	testkit.RequireNoError(t, os.Remove(oldRelease))
	killedPID := node.sendSignal(t, syscall.SIGKILL)
	testkit.WaitUntil(t, "a new process listens", func() bool {
		return !slices.Contains([]int{0, killedPID}, node.readPID()) && isListening(node.Address)
	})
	host.waitForCheck("/livez", "")

	testkit.RequireNoError(t, os.Remove(link))
	node.sendSignal(t, syscall.SIGKILL)
	host.waitForCheck("/livez", "consecutive starts: fork/exec "+link)
	host.waitForCheck("/readyz", node.Address+" is unreachable")
	samples := scrapeMetrics(t, host.monitor)
	if samples["quoreg_host_failing_processes"] != 1 || samples["quoreg_host_restarts_total"] < 2 {
		t.Errorf("metrics = %v, expected 1 failing process and at least 2 restarts", samples)
	}
}

func TestF62CheckStopCoversEveryNodeOfAHost(t *testing.T) {
	t.Parallel()
	s, hosts := startHostCluster(t, 2)
	checked, sibling := hosts[0].nodes[0], hosts[0].nodes[1]
	s = s.withVariable("QUOREG_ZONE=operator") // The variable of the servers' --zone selects no nodes.
	s.requireText(0, "same quoreg nodes: "+sibling.Address+".", "check-stop", checked.Address)
	s.requireText(0, "would keep 3 of its 5", "check-stop", "--host=host-0", "--zone", "Zone-1 ")
	s.requireText(3, "would keep 2 of its 5", "check-stop", "--host=host-1", "--host=host-2", checked.Address)
	s.requireText(3, "would keep 0 of its 5", "check-stop", "--host=127.0.0.1")
	s.requireText(2, `no member has the zone "zone-5"`, "check-stop", "--zone=zone-5")
	s.requireText(2, "--host or --zone", "check-stop")
	s.requireText(2, "host", "check-stop", "--host=", checked.Address)

	group, peers := s.findPeers(sibling, hosts[1:3])
	for index, peer := range peers {
		peer.sendSignal(t, syscall.SIGSTOP)
		hosts[1+index].waitForCheck("/readyz", peer.Address+" is unreachable")
	}
	s = s.withVariable("QUOREG_TIMEOUT=2s")
	s.requireText(0, "stopping their quoreg nodes would lose a quorum", "check-stop", checked.Address)
	s.requireText(3, group+" would keep 2 of its 3", "check-stop", "--host", checked.Address)
}

func TestF66RemovedNodesStayStopped(t *testing.T) {
	t.Parallel()
	s, hosts := startHostCluster(t, 2)
	host := hosts[0]
	group, removed := s.findPeers(host.nodes[1], hosts)
	s.requireText(0, "is removed", "group", "remove", group)
	for index, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		node := removed[index]
		testkit.WaitUntil(t, node.Address+" is retired", func() bool {
			status, _ := fetchStatus(node.Address, wire.Target{})
			return status.State == wire.StateRetired
		})
		node.sendSignal(t, signal)
		testkit.WaitUntil(t, "the supervisor has one node", func() bool {
			samples := scrapeMetrics(t, hosts[index].monitor)
			return samples["quoreg_host_nodes"] == 1 && node.readPID() == 0
		})
		hosts[index].waitForCheck("/readyz", "")
	}

	host.restart()
	host.waitForCheck("/readyz", "")
	status, err := fetchStatus(host.nodes[0].Address, wire.Target{})
	testkit.RequireNoError(t, err)
	if actual := status.MemoryBytes + status.FreeMemoryBytes; actual != 600e6 {
		t.Errorf("memory limit of the remaining node = %d, expected the host's 600 MB", actual)
	}
	if !host.nodes[1].IsRemoved || isListening(host.nodes[1].Address) {
		t.Errorf("node = %+v after a restart, expected it to be removed and stopped", host.nodes[1])
	}
	host.stop()
	host.start(1)
	host.waitForCheck("/readyz", "")
}

func TestF66LowerCountRefusesToOmitAMember(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	host := startStorageHost(s, "host", "zone", 6)
	initArguments := []string{"init"}
	for _, node := range host.nodes[:5] {
		initArguments = append(initArguments, node.Address)
	}
	s.requireText(0, "", initArguments...)
	host.stop()
	host.start(5) // The omitted node is uninitialized.
	host.stop()
	s.requireText(2, host.nodes[4].Address+", with the data directory", append(host.arguments, "--count=4")...)
	host.start(5)
	host.waitForCheck("/readyz", "")
}
