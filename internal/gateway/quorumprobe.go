package gateway

import (
	"slices"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// quorumProbe tells whether all groups of a command that waits for memory have a quorum. Commands for a group without
// one keep their memory for a whole timeout, so a part of the command budget is only for those that pass a probe.
type quorumProbe struct {
	call         coordinator.Call
	hasSucceeded atomic.Bool
}

// startProbe starts the probe of a command, whose end causes a turn. A command that needs no group passes it at once.
func (e *executor) startProbe(name []byte, arguments [][]byte) *quorumProbe {
	probe, backend, commandBudget := new(quorumProbe), e.server.config.Backend, e.builder.budget
	spec := findCommandSpec(name)
	if spec != nil && spec.handle == nil && e.session.isAuthenticated && len(arguments) > 0 {
		for _, selected := range backend.SelectNamePerGroup(spec.getNames(arguments)) {
			operation := coordinator.Operation{Kind: coordinator.KindExists, Name: selected}
			probe.call.Operations = append(probe.call.Operations, operation)
		}
	}
	probeBytes := len(probe.call.Operations) * argumentOverheadBytes
	commandBudget.addUsage(probeBytes)
	probe.call.Done = func() {
		hasError := func(ended coordinator.Operation) bool { return ended.Err != nil }
		probe.hasSucceeded.Store(!slices.ContainsFunc(probe.call.Operations, hasError))
		commandBudget.addUsage(-probeBytes)
		e.notifier.notify(eventProgress)
	}
	if len(probe.call.Operations) == 0 {
		probe.call.Done()
	} else {
		probe.call.Deadline = e.builder.clock.computeDeadline()
		backend.Submit(&probe.call)
	}
	return probe
}
