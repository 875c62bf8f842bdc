package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// quorumProbe tells whether all groups of a command that waits for memory have a quorum. Commands for a group without
// one keep their memory for a whole timeout, so a part of the command budget is only for those that pass a probe.
type quorumProbe struct {
	backend  Backend
	budget   *budget // budget is the command budget.
	notifier *notifier

	call      coordinator.Call
	startTime time.Duration // startTime is that of the last attempt.
	// hasSucceeded changes only while isRunning is true.
	isRunning, hasSucceeded atomic.Bool
}

// newProbe returns the probe of a command. It has no operation if the command needs no group.
func (e *executor) newProbe(spec *commandSpec, arguments [][]byte) *quorumProbe {
	probe := &quorumProbe{backend: e.server.config.Backend, budget: &e.server.budgets.commands, notifier: e.notifier}
	probe.call.Done = probe.finishAttempt
	if spec != nil && spec.handle == nil && e.session.isAuthenticated && len(arguments) > 0 {
		for _, selected := range probe.backend.SelectNamePerGroup(spec.getNames(arguments)) {
			operation := coordinator.Operation{Kind: coordinator.KindExists, Name: selected}
			probe.call.Operations = append(probe.call.Operations, operation)
		}
	}
	return probe
}

// startAttempt reads one name of each group. The end of the attempt causes a turn.
func (p *quorumProbe) startAttempt(now, deadline time.Duration) {
	p.startTime, p.call.Deadline = now, deadline
	p.isRunning.Store(true)
	p.budget.addUsage(len(p.call.Operations) * argumentOverheadBytes)
	if len(p.call.Operations) == 0 {
		p.finishAttempt()
	} else {
		p.backend.Submit(&p.call)
	}
}

// finishAttempt is the coordinator.Call.Done of p.
func (p *quorumProbe) finishAttempt() {
	hasError := func(ended coordinator.Operation) bool { return ended.Err != nil }
	p.hasSucceeded.Store(!slices.ContainsFunc(p.call.Operations, hasError))
	p.budget.addUsage(-len(p.call.Operations) * argumentOverheadBytes)
	p.isRunning.Store(false)
	p.notifier.notify(eventProgress)
}
