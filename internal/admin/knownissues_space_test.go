//go:build knownissues

package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

func TestF101ShardOfAnInterruptedMoveStaysReadableWhenItsTargetFills(t *testing.T) {
	c, initial := startTestCluster(t, 1)
	c.writeRecords(400, 10_000)
	small := c.addEmptyGroup(limitPhysicalMemory).Group
	c.addUncheckedTarget(directory.Move{FirstShard: 2, LastShard: 2, Source: initial[0].Group, Destination: small})
	client, err := coordinator.Connect(t.Context(),
		coordinator.Config{Runtime: platform.System{}, Network: c.network, Seeds: c.seeds, Timeout: 2 * time.Second})
	c.requireSuccess(err)
	defer client.Close()
	for index := range c.recordCount {
		done := make(chan struct{})
		call := coordinator.Call{Done: func() { close(done) }}
		call.Operations = []coordinator.Operation{{Kind: coordinator.KindGet, Name: fmt.Sprint("driver/", index)}}
		client.Submit(&call)
		<-done
		c.requireSuccess(call.Operations[0].Err)
	}
}
