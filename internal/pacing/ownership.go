package pacing

import "time"

const (
	// OwnershipWindow is the period of an OwnerLoad. It is short, because a saturated owner builds a queue.
	OwnershipWindow = 25 * time.Millisecond
	// The stages separate after releaseWindowCount consecutive windows at releaseUtilization. FlushPolicy has made the
	// batches as large as it can by then.
	releaseUtilization = 0.98
	releaseWindowCount = 2
	// They join after acquireWindowCount consecutive windows below maxOwnedCoreCount. That is one core times the cost of
	// the handoffs, 1.3, and of the smaller batches, 1.15.
	maxOwnedCoreCount  = 1.5
	acquireWindowCount = 4
	// After a burst, separate stages can take twice the time of one owner. Below maxTrialCoreCount, they therefore join
	// after trialWindowCount windows. Each ownership that ends within that time doubles it, up to 32 s.
	maxTrialCoreCount   = 2.2
	trialWindowCount    = 20
	maxFailedTrialCount = 6
	// They stay separate while the owner's own stage has maxStageUtilization. On a machine that is short of cores, the
	// CPU time understates the demand.
	maxStageUtilization = 0.7
	// They also separate at maxOwnedLargeValueRate, in bytes per second, which takes about a fifth of a core. The cost of
	// a large value is in its bytes, so sharing a thread saves little, and makes each stage wait for the others.
	maxOwnedLargeValueRate = 64 << 20
)

// OwnershipPolicy decides whether one goroutine, the owner, runs all stages of a gateway: reading commands, the
// coordinator's event loop, and reading the replies of nodes. Separate goroutines wake each other for every batch,
// which takes more CPU time. They are faster only if the owner is saturated or handles large values.
type OwnershipPolicy struct {
	// windowCount is the number of consecutive windows that have called for a change.
	windowCount int
	// age is the number of windows since the last change.
	age, failedTrialCount int
}

// OwnerLoad describes one OwnershipWindow.
type OwnerLoad struct {
	// Utilization is the share of the window in which the owner, or the former one, ran or waited for a CPU.
	Utilization float64
	// CoreCount is the CPU time of the process divided by the window.
	CoreCount      float64
	ProcessorCount int
	// LargeValueRate is the bytes per second of the large values that were read or written.
	LargeValueRate float64
}

// ChooseOwnership reports whether the next window has an owner. isOwned tells that for the window of load.
func (p *OwnershipPolicy) ChooseOwnership(isOwned bool, load OwnerLoad) bool {
	p.age++
	hasLargeValues, maxCoreCount := load.LargeValueRate >= maxOwnedLargeValueRate, maxOwnedCoreCount
	if p.age > trialWindowCount<<p.failedTrialCount {
		maxCoreCount = maxTrialCoreCount
	}
	needsChange := load.CoreCount < maxCoreCount && load.Utilization < maxStageUtilization && !hasLargeValues
	requiredCount := acquireWindowCount
	if isOwned {
		needsChange = (load.Utilization >= releaseUtilization || hasLargeValues) && load.ProcessorCount > 1
		requiredCount = releaseWindowCount
	}
	p.windowCount++
	if needsChange && p.windowCount < requiredCount {
		return isOwned
	}
	p.windowCount = 0
	if !needsChange {
		return isOwned
	}
	if isOwned && p.age <= trialWindowCount {
		p.failedTrialCount = min(p.failedTrialCount+1, maxFailedTrialCount)
	} else if isOwned {
		p.failedTrialCount = 0
	}
	p.age = 0
	return !isOwned
}
