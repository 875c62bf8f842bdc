package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Host is the supervisor of the processes on one machine.
type Host interface {
	CountNodes() map[wire.State]int
	CountRestarts() uint64
	ListStartFailures() []error
}

// NewHostSource reports the processes of host.
func NewHostSource(host Host) Source {
	return func(s scrape) {
		nodeCounts := host.CountNodes()
		for _, state := range append([]wire.State{wire.StateUnreachable}, nodeStates...) {
			s.addLabeledGauge("host_nodes", "Nodes of the supervisor in each state.",
				prometheus.Labels{"state": string(state)}, float64(nodeCounts[state]))
		}
		s.addCounter("host_restarts_total", "Restarts of nodes and of the relay.", float64(host.CountRestarts()))
		s.addGauge("host_failing_processes", "Processes whose start keeps failing.",
			float64(len(host.ListStartFailures())))
	}
}
