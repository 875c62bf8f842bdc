package cli_test

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

// The Go runtime exits with 2 after a panic or one of these signals, which is also the exit code of a usage error.
func TestF94NodesRestartsAChildThatExitsWithTheUsageCode(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	host := startStorageHost(s, "host", "zone", 2)
	relay := supervisedNode{Address: "relay", PIDFile: filepath.Join(s.directory, "host", "relay.pid")}
	siblingPID := host.nodes[1].sendSignal(t, 0)
	for child, signal := range map[supervisedNode]syscall.Signal{host.nodes[0]: syscall.SIGABRT, relay: syscall.SIGQUIT} {
		crashedPID := child.sendSignal(t, signal)
		testkit.WaitUntil(t, child.Address+" runs again", func() bool {
			if actual := host.nodes[1].readPID(); actual != siblingPID {
				t.Fatalf("PID of another node = %d after %v, expected %d", actual, signal, siblingPID)
			}
			return !slices.Contains([]int{0, crashedPID}, child.readPID())
		})
	}
}

func TestF94NodesRefusesFlagsThatItsChildrenWouldRefuse(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	for flag, expected := range map[string]string{
		"--max-disk-bytes=300KiB":             "for each of 2 nodes",
		"--zone=" + strings.Repeat("z", 5000): "zone",
	} {
		s.expectExit(2, expected, "nodes", "--count=2", "--data-dir=data", "--listen", reservePorts(t, 2).Address, flag)
	}
}

func TestF121EndOfALongRunIsNoFailedStart(t *testing.T) {
	t.Parallel()
	host := startStorageHost(newShell(t), "host", "zone", 1)
	node := host.nodes[0]
	time.Sleep(11 * time.Second) // A start has succeeded after 10 s.
	for range 3 {
		killedPID := node.sendSignal(t, syscall.SIGKILL)
		testkit.WaitUntil(t, "a new process runs", func() bool {
			return !slices.Contains([]int{0, killedPID}, node.readPID())
		})
	}
	if _, err := host.monitor.FetchHTTP(t.Context(), "/livez"); err != nil {
		t.Errorf("/livez after one long and two short runs: %v", err)
	}
}
