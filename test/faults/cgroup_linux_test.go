package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// createMemoryCgroup returns the directory of a new cgroup beneath that of the test. It needs cgroup v1, because v2
// gives no controller to the children of a cgroup that has processes.
func createMemoryCgroup(t *testing.T, limitBytes int) (directory string) {
	t.Helper()
	memberships, err := os.ReadFile("/proc/self/cgroup")
	testkit.RequireNoError(t, err)
	match := regexp.MustCompile(`:memory:(.*)`).FindSubmatch(memberships)
	if match == nil {
		t.Skip("the memory controller of cgroup v1 is not mounted")
	}
	directory, err = os.MkdirTemp(filepath.Join("/sys/fs/cgroup/memory", string(match[1])), "quoreg-test-")
	if err != nil {
		t.Skipf("create a memory cgroup: %v", err)
	}
	t.Cleanup(func() {
		peakBytes, _ := os.ReadFile(filepath.Join(directory, "memory.max_usage_in_bytes"))
		t.Logf("limit=%d bytes, peak=%s", limitBytes, peakBytes)
		testkit.RequireNoError(t, os.Remove(directory))
	})
	limitPath := filepath.Join(directory, "memory.limit_in_bytes")
	testkit.RequireNoError(t, os.WriteFile(limitPath, fmt.Append(nil, limitBytes), 0))
	return directory
}

// putUntilFull writes new names, about 1 MiB at a time, until ErrNoSpace, and returns the accepted ones.
func putUntilFull(t *testing.T, client *quoreg.Client, valueBytes int) (names []string) {
	t.Helper()
	for isFull := false; !isFull; {
		entries := newEntries(formatNames(fmt.Sprintf("%d/%d/", valueBytes, len(names)), 1<<20/valueBytes), valueBytes)
		for index, err := range client.PutMany(t.Context(), entries) {
			if errors.Is(err, quoreg.ErrNoSpace) {
				isFull = true
				continue
			}
			testkit.RequireNoError(t, err)
			names = append(names, entries[index].Name)
		}
	}
	return names
}

func TestF61NodesSurviveRefillsUnderMemoryCgroup(t *testing.T) {
	t.Parallel()
	const limitBytes = 256 << 20
	var cgroups []string
	for range allMembers {
		cgroups = append(cgroups, createMemoryCgroup(t, limitBytes))
	}
	c := startCluster(t, localcluster.Options{ConfigureNode: func(index int, node *localcluster.Server) {
		prefix := []string{"sh", "-c", `echo $$ >"$0/cgroup.procs" && exec "$@"`, cgroups[index]}
		node.Arguments = append(prefix, node.Arguments...)
	}})
	client := c.dialClient()
	var names []string
	for _, valueBytes := range []int{1 << 20, 40_000, 300_000} {
		for _, name := range names {
			testkit.RequireNoError(t, client.Delete(t.Context(), name))
		}
		names = putUntilFull(t, client, valueBytes)
		if storedBytes := len(names) * valueBytes; storedBytes < limitBytes/3 {
			t.Fatalf("stored %d bytes with valueBytes=%d, expected at least %d", storedBytes, valueBytes, limitBytes/3)
		}
	}
	c.killNodes(allMembers...) // It fails if the kernel has killed a node.
	testkit.RequireNoError(t, c.Nodes[memberA].Wipe())
	c.recoverNodes(allMembers...)
	c.terminateNodes(allMembers...)
}
