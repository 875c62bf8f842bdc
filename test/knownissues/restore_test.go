//go:build knownissues

package knownissues_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/loadtest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const savedLine = `{"name":"a","value":"saved"}` + "\n"

// restoreCluster is the destination of a restore or an import of the name "a".
type restoreCluster struct {
	*localcluster.Cluster
	t *testing.T
	// saved has a timestamp that is one minute old.
	saved bulk.Record
}

func startRestoreCluster(t *testing.T) restoreCluster {
	return restoreCluster{Cluster: localcluster.StartForTest(t, localcluster.Options{}), t: t, saved: bulk.Record{
		Name: []byte("a"), Value: []byte("saved"), Timestamp: uint64(time.Now().Add(-time.Minute).UnixMicro()),
	}}
}

// runWithStdin runs a command that must succeed, and returns its stdout.
func (c restoreCluster) runWithStdin(stdin string, arguments ...string) string {
	command := c.NewCommand(c.t.Context(), arguments...)
	command.Stdin = strings.NewReader(stdin)
	result, err := c.RunPreparedCommand(command)
	testkit.RequireNoError(c.t, err)
	return result.Stdout
}

func (c restoreCluster) checkScan(expected string) {
	c.t.Helper()
	if actual := c.runWithStdin("", "scan"); actual != expected {
		c.t.Errorf("scan = %q, expected %q", actual, expected)
	}
}

func (c restoreCluster) connectCoordinator() *coordinator.Coordinator {
	client, err := coordinator.Connect(c.t.Context(), coordinator.Config{
		Runtime: platform.System{}, Network: transport.Dialer{}, Seeds: c.Seeds(), Timeout: testkit.Timeout,
	})
	testkit.RequireNoError(c.t, err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

// checkConcurrentWrite completes a write of kind between the query and the store of the restore of saved.
func (c restoreCluster) checkConcurrentWrite(kind coordinator.Kind) {
	client := c.connectCoordinator()
	loadtest.RestoreRecord(c.t, c.Seeds(), c.saved, func() error {
		done := make(chan struct{})
		call := coordinator.Call{Done: func() { close(done) }, Operations: []coordinator.Operation{
			{Kind: kind, Name: "a", Value: []byte("live"), Timestamp: c.saved.Timestamp - 1},
		}}
		client.Submit(&call)
		<-done
		return call.Operations[0].Err
	})
	c.checkScan("a\tlive\n")
}

func TestF82RestoreKeepsAConcurrentOlderTimestampedWrite(t *testing.T) {
	startRestoreCluster(t).checkConcurrentWrite(coordinator.KindPutAt)
}

func TestF82RestoreKeepsAConcurrentPutWithASlowClock(t *testing.T) {
	startRestoreCluster(t).checkConcurrentWrite(coordinator.KindPut)
}

func TestF84DelayedTimestampedRestoreKeepsAValueRestoredWithoutOne(t *testing.T) {
	startRestoreCluster(t).checkConcurrentWrite(coordinator.KindRestore)
}

func TestF129AllowReclaimedKeepsADeletedNameAbsent(t *testing.T) {
	c := startRestoreCluster(t)
	c.runWithStdin("", "delete", "a")
	// The shard holds only that tombstone, so a cycle would do nothing but raise its thresholds.
	client, threshold := c.connectCoordinator().Cluster(), uint64(time.Now().UnixMicro())
	shard := client.Directory().GetShard(register.HashNameString("a"))
	for _, kind := range []directory.Kind{directory.KindFloor, directory.KindFence, directory.KindSweep} {
		testkit.RequireNoError(t, client.MergeDirectory(directory.NewThresholdRegisters(kind, shard, shard, threshold)))
	}
	owner := client.Directory().GetPlacement(shard).Owner.Group
	testkit.RequireNoError(t, client.SyncQuorum(t.Context(), owner, testkit.Timeout))
	c.runWithStdin(savedLine, "import", "-", "--allow-reclaimed")
	c.checkScan("")
}

func TestF131OlderTimestampedWriteKeepsAnImportedValue(t *testing.T) {
	c := startRestoreCluster(t)
	c.runWithStdin(savedLine, "import", "-")
	result, _ := c.RunCommand(t.Context(), "put", "a", "older", "--at", fmt.Sprint(c.saved.Timestamp))
	if result.ExitCode != 6 {
		t.Errorf("put --at = %+v, expected exit code 6", result)
	}
}

func TestF131ImportRefusesAFileThatIsCutAtALineEnd(t *testing.T) {
	c := startRestoreCluster(t)
	c.runWithStdin("", "put", "a", "1")
	c.runWithStdin("", "put", "b", "2")
	firstLine, _, _ := strings.Cut(c.runWithStdin("", "scan", "--json"), "\n")
	command := c.NewCommand(t.Context(), "import", "-")
	command.Stdin = strings.NewReader(firstLine + "\n")
	if result, _ := c.RunPreparedCommand(command); result.ExitCode != 2 {
		t.Errorf("import = %+v, expected exit code 2", result)
	}
}
