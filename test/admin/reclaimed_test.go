package admin_test

import (
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// sweepEmptyShard raises the thresholds of the shard of name alone, which is safe only while it holds no record.
func (c *testCluster) sweepEmptyShard(name string, threshold time.Time) {
	pool := rpc.NewPool(platform.System{}, transport.Dialer{})
	defer pool.Close()
	client, err := cluster.Connect(c.t.Context(), pool, c.Seeds())
	c.requireSuccess(err)
	shard, value := client.Directory().GetShard(register.HashNameString(name)), uint64(threshold.UnixMicro())
	for _, kind := range []directory.Kind{directory.KindFloor, directory.KindFence, directory.KindSweep} {
		c.requireSuccess(client.MergeDirectory(directory.NewThresholdRegisters(kind, shard, shard, value)))
	}
	owner := client.Directory().GetPlacement(shard).Owner.Group
	c.requireSuccess(client.SyncQuorum(c.t.Context(), owner, operationTimeout))
}

func TestSweptShardNeedsAnExplicitFlag(t *testing.T) {
	t.Parallel()
	const lines = `{"name":"intact","value":"1"}` + "\n" + `{"name":"swept","value":"2"}`
	source, c := startCluster(t, localcluster.Options{}), startCluster(t, localcluster.Options{})
	source.runWithStdin(0, lines, "import", "-")
	inputs := map[string]string{"import": lines, "restore": source.runWithStdin(0, "", "backup", "-").Stdout}
	c.sweepEmptyShard("swept", time.Now().Add(-time.Hour))
	c.requireExit(7, "expired", "put", "swept", "old", "--at", time.Now().Add(-2*time.Hour).Format(time.RFC3339))
	for command, input := range inputs {
		if stderr := c.runWithStdin(2, input, command, "-").Stderr; !strings.Contains(stderr, "--allow-reclaimed") {
			t.Errorf("%s: stderr = %q, expected the name of the flag", command, stderr)
		}
	}
	c.requireRecords("", nil)
	for _, flag := range []string{"--prefix=intact", "--allow-reclaimed", "--overwrite"} {
		for command, input := range inputs {
			c.runWithStdin(0, input, command, "-", flag)
		}
		if flag == "--allow-reclaimed" {
			c.requireRecords("", source.scanRecords(""))
		}
	}
}
