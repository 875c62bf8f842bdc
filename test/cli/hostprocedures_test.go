package cli_test

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

// These tests follow the procedures for hosts in docs/operations.md.

// importIdleRecords stores records that the load does not rewrite. verify checks that all of them still exist.
func importIdleRecords(s shell) (verify func(shell)) {
	const recordCount = 200
	var lines strings.Builder
	for index := range recordCount {
		fmt.Fprintf(&lines, `{"name":"idle/%d","value":"parked"}`+"\n", index)
	}
	s.withStdin(lines.String()).requireText(0, "", "import", "-")
	return func(s shell) {
		if actual := strings.Count(s.expectExit(0, "", "scan", "idle/"), "\tparked\n"); actual != recordCount {
			s.t.Errorf("scan returned %d idle records, expected %d", actual, recordCount)
		}
	}
}

func (s shell) requireServingCount(hostName string, expected int) {
	s.t.Helper()
	actual := 0
	for _, node := range s.getClusterStatus().Nodes {
		if node.Host == hostName && node.State == wire.StateServing {
			actual++
		}
	}
	if actual != expected {
		s.t.Fatalf("%d nodes serve on %s, expected %d", actual, hostName, expected)
	}
}

func TestRestartHostsUnderLoad(t *testing.T) {
	s, hosts := startHostCluster(t, 5)
	verifyIdleRecords := importIdleRecords(s)
	runUnderLoad(t, hosts[0].nodes[0].Address, func() {
		for _, host := range hosts {
			s.requireText(0, "would keep 4 of its 5", "check-stop", "--host", host.name)
			host.restart()
			host.waitForCheck("/readyz", "")
			for _, node := range host.nodes {
				if status, err := fetchStatus(node.Address, wire.Target{}); status.State != wire.StateServing {
					t.Errorf("%s of a ready host is %q, %v; expected serving", node.Address, status.State, err)
				}
			}
		}
	})
	verifyIdleRecords(s)
}

func TestReplaceHostUnderLoad(t *testing.T) {
	s, hosts := startHostCluster(t, 5)
	verifyIdleRecords, lost := importIdleRecords(s), hosts[0]
	small, replacement := startStorageHost(s, "small", "zone-0", 1), startStorageHost(s, "new", "zone-0", 6)
	newAddress := replacement.nodes[0].Address
	s = s.withVariable("QUOREG_HOST=operator") // The variable of the servers' --host has no effect here.
	runUnderLoad(t, lost.nodes[0].Address, func() {
		s.requireText(1, "still answers", "replace", "--host", lost.name, newAddress)
		lost.kill()
		s.requireText(2, `no member has the host "typo"`, "replace", "--host", "typo", newAddress)
		s.requireText(2, "needs --host", "replace", lost.name, newAddress)
		s.requireText(1, "has empty nodes for 1", "replace", "--host", lost.name, small.nodes[0].Address)
		s.requireServingCount("small", 0)

		// An interrupted run has replaced some of the members.
		s.requireText(0, "serves in group", "replace", lost.nodes[0].Address, replacement.nodes[2].Address)
		var runs sync.WaitGroup
		for range 2 {
			runs.Go(func() { s.expectExit(0, "", "replace", "--host", lost.name, newAddress) })
		}
		runs.Wait()
		s.requireServingCount("new", 5)
		for _, old := range []string{" HOST-0\r", lost.nodes[0].Address} {
			s.requireText(0, "Replaced 5 members", "replace", "--host", old, newAddress)
		}
		s.requireText(2, "no member has the host", "replace", "--host", "typo", newAddress)
		replacement.waitForCheck("/readyz", "")

		lost.start(5)
		lost.waitForCheck("/readyz", "every node is uninitialized or retired")
		hosts[1].kill() // Every quorum now needs the new host.
		hosts[2].kill()
	})
	verifyIdleRecords(s)
}

func TestAddAndRemoveHostsUnderLoad(t *testing.T) {
	s, hosts := startHostCluster(t, 3)
	verifyIdleRecords := importIdleRecords(s)
	runUnderLoad(t, hosts[0].nodes[0].Address, func() {
		s.requireText(1, "no other group is active", "group", "remove", "--host", "host-0")
		added, addresses := startHostSet(s, "added-", 3)
		s.requireText(0, "Moved", "group", "add", addresses)
		s.requireServingCount("added-4", 3)
		s.requireText(0, "30 nodes on 10 hosts in 5 zones. Groups with a quorum: 6 of 6.", "status")
		for flag, expected := range map[string]int{"--summary": 0, "--all": 1, "--timeout=1m": 1} {
			output := s.expectExit(0, "", "status", flag)
			if expected == 0 { // On a busy machine, the summary correctly lists the nodes that are slow.
				output = regexp.MustCompile(`(?m)^.* serving .* slow to answer$`).ReplaceAllString(output, "")
			}
			if actual := strings.Count(output, added[0].nodes[0].Address); actual != expected {
				t.Errorf("status %s lists a node %d times, expected %d:\n%s", flag, actual, expected, output)
			}
		}

		s.requireText(0, "host-4", "group", "remove", "--host", "host-0", "--dry-run")
		s.requireText(0, "is removed", "group", "remove", "--host", "host-0")
		s = s.withVariable("QUOREG_SEEDS=" + addresses)
		s.requireText(0, "Moved 0 shards", "group", "remove", "--host", "host-0")
		for _, host := range hosts {
			s.requireText(2, "no member has the host", "check-stop", "--host", host.name)
			host.stop()
		}
	})
	verifyIdleRecords(s)
}

func TestF164RepeatedReplaceHostFailsWhileANewMemberIsSilent(t *testing.T) {
	s, hosts := startHostCluster(t, 2)
	replacement := startStorageHost(s, "new", "zone-0", 2)
	hosts[0].kill()
	arguments := []string{"replace", "--host", hosts[0].name, replacement.nodes[0].Address}
	s.requireText(0, "Replaced 2 members", arguments...)
	silent := replacement.nodes[1]
	silent.sendSignal(t, syscall.SIGSTOP)
	defer silent.sendSignal(t, syscall.SIGCONT)
	s.requireText(3, silent.Address, append(arguments, "--timeout=1s")...)
}
