package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/testing/simulation/scheduler"
)

const (
	commandCycleCountName   = "outcome: sweep by the reclaim command"
	automaticCycleCountName = "outcome: sweep by a node that still runs"
)

// firstSampleDelay covers a node's first heartbeat and its first sample of the clocks, which a cycle needs (R29).
const firstSampleDelay = 2 * time.Second

// reclaimAction runs cycles whose thresholds are so recent that they overtake the operations in progress. It leaves
// room for one other command.
var reclaimAction = fault{"reclaim", func(r *run, count func()) {
	if len(r.operator.listRunningCommands()) < maxRunningCommandCount-1 {
		config := drawReclamationConfig(r.Scheduler)
		options := admin.ReclaimOptions{MinAge: config.MinAge, FenceDelay: config.FenceDelay}
		if r.clockSteps.areShort {
			options.MinAge = r.config.reclamation.MinAge
		}
		r.startOperatorCommand(r.newReclaim(options), count)
	}
}}

func drawReclamationConfig(events *scheduler.Scheduler) node.ReclamationConfig {
	return node.ReclamationConfig{
		MinAge: events.DrawDuration(time.Microsecond, time.Second), MinTombstoneCount: 1,
		FenceDelay: events.DrawDuration(time.Microsecond, time.Second),
	}
}

func (c *cluster) newReclaim(options admin.ReclaimOptions) procedure {
	return procedure{fmt.Sprintf("reclaim --min-age %v", options.MinAge), func(client *admin.Client) error {
		result, err := client.Reclaim(context.Background(), options)
		c.counts[commandCycleCountName] += result.CycleCount
		return err
	}}
}

// countAutomaticCycles returns the number of cycles that the running nodes have completed.
func (c *cluster) countAutomaticCycles() (cycleCount int) {
	for _, counted := range c.machines {
		if counted.node != nil {
			cycleCount += int(counted.node.Status().ReclamationCycleCount)
		}
	}
	return cycleCount
}
