package gateway

import (
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// observation is what a batch keeps of its calls for the command statistics.
type observation struct{}

// recordCall is called when a call with accesses of the batch has ended.
func (o *observation) recordCall(*coordinator.Call) {}

// recordBatch is called when the last reply of answered has been encoded.
func (c *connection) recordBatch(answered *batch, _ time.Duration) {
	c.server.commandCount.Add(uint64(len(answered.commands)))
}
