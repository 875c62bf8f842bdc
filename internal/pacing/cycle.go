package pacing

import (
	"cmp"
	"time"
)

const (
	// A wakeup costs a node about 30 us of CPU time besides its requests. With minWakeupSpacing per node, the wakeups
	// of a host take under 0.4 cores.
	minWakeupSpacing = 80 * time.Microsecond
	// stepCostFactor is the interval in units of the duration of a step, which grows when the nodes wait for a CPU.
	stepCostFactor = 2
	// maxStepInterval is reached with about 190 nodes.
	maxStepInterval = 15 * time.Millisecond
	// minStepTimeout covers the wakeup of an idle processor, and a short garbage collection.
	minStepTimeout = time.Millisecond
)

// StepPolicy spaces the steps in which a relay wakes its nodes. A step for a single node is followed by no pause, so a
// sequential caller never waits.
type StepPolicy struct {
	// MinInterval, if it is positive, replaces the computed interval while requests are concurrent.
	MinInterval time.Duration

	// nodeDuration is the duration of a step per node.
	nodeDuration             MovingAverage
	startTime, nextStartTime time.Duration
	nodeCount                int
}

// NextStartTime returns the earliest start of the next step.
func (p *StepPolicy) NextStartTime() time.Duration { return p.nextStartTime }

// RecordStart records a step that wakes nodeCount nodes, and returns the time at which it ends without those that are
// late. isConcurrent reports that one of them has several requests.
func (p *StepPolicy) RecordStart(now time.Duration, nodeCount int, isConcurrent bool) (deadline time.Duration) {
	spacing := stepCostFactor * p.nodeDuration.Mean()
	loadedInterval := min(time.Duration(max(nodeCount-1, 0))*max(spacing, minWakeupSpacing), maxStepInterval)
	interval := min(time.Duration(max(nodeCount-1, 0))*spacing, loadedInterval)
	if isConcurrent {
		interval = cmp.Or(p.MinInterval, loadedInterval)
	}
	p.startTime, p.nextStartTime, p.nodeCount = now, now+interval, nodeCount
	return now + max(minStepTimeout, loadedInterval/2)
}

// RecordEnd ends the step of the last RecordStart, and returns its duration.
func (p *StepPolicy) RecordEnd(now time.Duration) time.Duration {
	if p.nodeCount > 0 {
		p.nodeDuration.AddSample(min(now-p.startTime, maxStepInterval) / time.Duration(p.nodeCount))
	}
	return now - p.startTime
}
