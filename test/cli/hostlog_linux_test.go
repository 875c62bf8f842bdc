package cli_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// loggedCluster has five groups, the least number for which clients use the relays.
type loggedCluster struct {
	shell
	hosts  []*storageHost
	client *quoreg.Client
	names  []string
	// value is the last one that was written to all names.
	value string
}

func startLoggedCluster(t *testing.T) *loggedCluster {
	c := &loggedCluster{}
	c.shell, c.hosts = startHostCluster(t, 5)
	var err error
	c.client, err = quoreg.Dial(t.Context(), quoreg.Config{Seeds: []string{c.hosts[0].nodes[0].Address}, Timeout: testkit.Timeout})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = c.client.Close() })
	for index := range 200 {
		c.names = append(c.names, fmt.Sprint("driver/", index))
	}
	return c
}

func (h *storageHost) getDataDirectory() string { return filepath.Join(h.shell.directory, h.name) }

func (h *storageHost) listLogFiles() []string {
	paths, _ := filepath.Glob(filepath.Join(h.getDataDirectory(), "hostlog", "log-*"))
	return paths
}

// countAttachedNodes counts the manifests with a format version that release 0.4.0 refuses.
func (h *storageHost) countAttachedNodes() (attachedCount int) {
	const versionOffset = 16
	paths, _ := filepath.Glob(filepath.Join(h.getDataDirectory(), "node-*", "manifest"))
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil && binary.LittleEndian.Uint32(content[versionOffset:]) > 2 {
			attachedCount++
		}
	}
	return attachedCount
}

// crash kills all processes of the host at once. The nodes would otherwise detach when they lose their relay.
func (h *storageHost) crash() {
	t := h.shell.t
	paths, _ := filepath.Glob(filepath.Join(h.getDataDirectory(), "*.pid"))
	var pids []int
	for _, path := range paths {
		content, err := os.ReadFile(path)
		pid, parseErr := strconv.Atoi(strings.TrimSpace(string(content)))
		testkit.RequireNoError(t, errors.Join(err, parseErr))
		testkit.RequireNoError(t, syscall.Kill(pid, syscall.SIGSTOP))
		pids = append(pids, pid)
	}
	testkit.RequireNoError(t, h.supervisor.Pause())
	for _, pid := range pids {
		testkit.RequireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	h.kill()
	for _, pid := range pids {
		testkit.WaitUntil(t, "the process has released its files", func() bool {
			descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
			return len(descriptors) == 0
		})
	}
}

// writeThroughLogs rewrites all names until every node is attached, and then a few times more.
func (c *loggedCluster) writeThroughLogs() {
	c.t.Helper()
	remainingCount := 3
	testkit.WaitUntil(c.t, "every node is attached", func() bool {
		c.value = time.Now().String()
		testkit.RequireNoError(c.t, writeAndVerify(c.t, c.client, c.names, c.value))
		for _, host := range c.hosts {
			if host.countAttachedNodes() < len(host.nodes) {
				return false
			}
		}
		remainingCount--
		return remainingCount == 0
	})
}

// restartAndVerify requires the stopped hosts to serve every value, which needs three trusted disks in each group.
func (c *loggedCluster) restartAndVerify(hosts ...*storageHost) {
	c.t.Helper()
	for _, host := range hosts {
		host.start(len(host.nodes))
	}
	for _, host := range hosts {
		host.waitForCheck("/readyz", "")
	}
	for index, result := range c.client.GetMany(c.t.Context(), c.names) {
		if result.Err != nil || string(result.Value) != c.value {
			c.t.Fatalf("%s = %q, %v, expected %q", c.names[index], result.Value, result.Err, c.value)
		}
	}
}

func TestHostLogsSurviveACrashOfAllHosts(t *testing.T) {
	c := startLoggedCluster(t)
	c.writeThroughLogs()
	for _, host := range c.hosts {
		host.crash()
	}
	c.restartAndVerify(c.hosts...)

	c.writeThroughLogs()
	for _, host := range c.hosts {
		if host.stop(); host.countAttachedNodes() > 0 || len(host.listLogFiles()) == 0 {
			t.Errorf("a clean stop has left %d attached nodes and the files %v, expected no node and the files for reuse",
				host.countAttachedNodes(), host.listLogFiles())
		}
	}
	c.restartAndVerify(c.hosts...)
}

func TestDetachMakesCrashedNodesIndependentOfTheLog(t *testing.T) {
	c := startLoggedCluster(t)
	c.writeThroughLogs()
	first := c.hosts[0].getDataDirectory()
	c.requireText(1, "in use", "detach", "--data-dir", first)
	c.requireText(1, "locked", "detach", "--data-dir", filepath.Join(first, "node-0"))
	c.requireText(2, "neither an intact manifest", "detach", "--data-dir", t.TempDir())
	c.requireText(2, "no such file", "detach", "--data-dir", filepath.Join(first, "absent"))
	for _, host := range c.hosts {
		host.crash()
	}

	log := filepath.Join(first, "hostlog")
	testkit.RequireNoError(t, os.Rename(log, log+"-moved"))
	c.requireText(1, "restore the directory", "detach", "--data-dir", first)
	testkit.RequireNoError(t, os.Rename(log+"-moved", log))

	manifest := filepath.Join(first, "node-2", "manifest")
	testkit.RequireNoError(t, os.Rename(manifest, manifest+"-moved"))
	c.requireText(1, "manifest is missing or corrupt; keep the host log", "detach", "--data-dir", first)
	testkit.RequireNoError(t, os.Rename(manifest+"-moved", manifest))

	copied := filepath.Join(c.directory, "copied")
	testkit.RequireNoError(t, exec.Command("cp", "-a", c.hosts[1].getDataDirectory(), copied).Run())
	c.requireText(1, "detach the original", "detach", "--data-dir", copied)

	first, moved := c.hosts[2].getDataDirectory(), filepath.Join(c.directory, "moved")
	testkit.RequireNoError(t, os.Rename(filepath.Join(first, "node-1"), moved))
	c.requireText(1, "still holds records of node-1", "detach", "--data-dir", first)
	c.requireText(0, "Detached 1 node.", "detach", "--data-dir", moved)
	testkit.RequireNoError(t, os.Rename(moved, filepath.Join(first, "node-1")))

	for _, host := range c.hosts {
		c.requireText(0, "Detached", "detach", "--data-dir", host.getDataDirectory())
		if host.countAttachedNodes() > 0 || len(host.listLogFiles()) > 0 {
			t.Errorf("detach has left %d attached nodes and the files %v, expected none",
				host.countAttachedNodes(), host.listLogFiles())
		}
		testkit.RequireNoError(t, os.RemoveAll(filepath.Join(host.getDataDirectory(), "hostlog")))
	}
	c.restartAndVerify(c.hosts...)
}

func TestRemovalOfAllLogsUnderLoadLosesNothing(t *testing.T) {
	c := startLoggedCluster(t)
	c.writeThroughLogs()
	for _, host := range c.hosts {
		testkit.RequireNoError(t, os.RemoveAll(filepath.Join(host.getDataDirectory(), "hostlog")))
	}
	testkit.WaitUntil(t, "every host has a new log", func() bool {
		c.writeThroughLogs()
		for _, host := range c.hosts {
			if len(host.listLogFiles()) == 0 {
				return false
			}
		}
		return true
	})
	for _, host := range c.hosts {
		host.stop()
	}
	c.restartAndVerify(c.hosts...)
}
