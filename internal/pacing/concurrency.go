package pacing

import "time"

const (
	// UtilizationWindow is the period over which the demand for workers is measured.
	UtilizationWindow = 100 * time.Millisecond
	// The number of workers doubles after one window at growUtilization. It halves after windowSampleCount windows in
	// which the remaining workers would have stayed below shrinkUtilization.
	// A last worker gets a larger margin, because nothing then runs beside a long task.
	growUtilization       = 0.7
	shrinkUtilization     = 0.65
	lastWorkerUtilization = 0.55
)

// ConcurrencyPolicy decides how many processors or event loops share a load. Each one that is not needed costs wakeups
// and makes batches smaller.
type ConcurrencyPolicy struct {
	// lowWindowCount is the number of consecutive windows in which half of the workers would have sufficed.
	lowWindowCount int
}

// ChooseCount returns the number of workers after a window in which there were count of them. utilization is the share
// of that window in which a worker ran or waited for a CPU.
func (p *ConcurrencyPolicy) ChooseCount(count, maxCount int, utilization float64) int {
	smallerCount := (count + 1) / 2
	maxDemand := shrinkUtilization * float64(smallerCount)
	if smallerCount == 1 {
		maxDemand = lastWorkerUtilization
	}
	p.lowWindowCount++
	if utilization*float64(count) >= maxDemand {
		p.lowWindowCount = 0
	}
	switch {
	case utilization >= growUtilization:
		return max(min(2*count, maxCount), 1)
	case p.lowWindowCount >= windowSampleCount:
		return smallerCount
	}
	return count
}
