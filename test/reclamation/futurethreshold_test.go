package reclamation_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestFutureThresholdIsReportedAndABackupOmitsIt(t *testing.T) {
	t.Parallel()
	c := &testCluster{Cluster: localcluster.StartForTest(t, localcluster.Options{}), t: t}
	var err error
	c.client, err = coordinator.Connect(t.Context(), coordinator.Config{
		Runtime: platform.System{}, Network: transport.Dialer{}, Seeds: c.Seeds(), Timeout: testkit.Timeout,
	})
	testkit.RequireNoError(t, err)
	defer c.client.Close()
	c.requireOutput(0, "serving", "status")

	connection, threshold := c.client.Cluster(), time.Unix(4e9, 0).UTC()
	initial := connection.Directory()
	testkit.RequireNoError(t, connection.MergeDirectory(directory.NewThresholdRegisters(
		directory.KindFence, 0, initial.Manifest.ShardCount-1, uint64(threshold.UnixMicro()))))
	testkit.RequireNoError(t, connection.SyncQuorum(t.Context(), initial.ListLiveGroups()[0], testkit.Timeout))
	for _, node := range c.Nodes {
		testkit.WaitUntil(t, "the metrics report the threshold", func() bool {
			metrics, err := node.FetchHTTP(t.Context(), "/metrics")
			return err == nil && strings.Contains(metrics, "quoreg_node_reclamation_threshold_timestamp_seconds 4e+09")
		})
	}
	c.requireOutput(1, "can expire until "+threshold.Format(time.RFC3339), "status")
	c.requireOutput(1, `"future_threshold"`, "status", "--json")

	done := make(chan struct{})
	deleteAt := coordinator.Operation{
		Kind: coordinator.KindDeleteAt, Name: "a", Timestamp: uint64(time.Now().UnixMicro()),
	}
	c.client.Submit(&coordinator.Call{Operations: []coordinator.Operation{deleteAt}, Done: func() { close(done) }})
	<-done
	if actual := c.client.Stats().ExpiredCount; actual != 1 {
		t.Errorf("ExpiredCount = %d, expected 1", actual)
	}

	now, backupPath := time.Now().Format(time.RFC3339), filepath.Join(t.TempDir(), "backup")
	c.requireOutput(7, "expired", "delete", "a", "--at", now)
	c.requireOutput(0, "", "put", "a", "north")
	c.requireOutput(0, "", "backup", backupPath)
	restored := &testCluster{Cluster: localcluster.StartForTest(t, localcluster.Options{}), t: t}
	restored.requireOutput(0, "", "restore", backupPath)
	restored.requireOutput(0, "north", "get", "a")
	restored.requireOutput(0, "", "put", "a", "south", "--at", now)
	restored.requireOutput(0, "serving", "status")
}
