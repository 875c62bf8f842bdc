package pacing

import (
	"os"
	"time"
)

var isReleased = os.Getenv("QX_RELEASE") != ""

const (
	// OwnershipWindow is the period of an OwnerLoad. It is short, because a saturated owner builds a queue.
	OwnershipWindow = 25 * time.Millisecond
	// From maxBusyUtilization, FlushPolicy's batches are as large as it makes them, and further load only lengthens the
	// iterations. The stages separate once successive windows have exceeded it by releaseExcess in total: after 50 ms
	// of saturation, or 150 ms at 90%.
	releaseExcess = 0.26
	// Below saturatedUtilization, a window counts only with iterations of minLongIterationTime. The handoffs would delay
	// a request by more than shorter ones do (journal/thousand-nodes.md).
	saturatedUtilization = 0.98
	minLongIterationTime = 500 * time.Microsecond
	// They join after acquireWindowCount consecutive windows below maxOwnedCoreCount. That is maxBusyUtilization times
	// the cost of the handoffs and of the smaller batches, 1.15.
	maxOwnedCoreCount  = 1.0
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
// which takes more CPU time. They are faster only if the owner is nearly saturated or handles large values.
type OwnershipPolicy struct {
	// excess is the owner's recent utilization above maxBusyUtilization, summed over the windows.
	excess float64
	// lowWindowCount is the number of consecutive windows of separate stages for which an owner would have sufficed.
	lowWindowCount int
	// age is the number of windows since the last change.
	age, failedTrialCount int
}

// OwnerLoad describes one OwnershipWindow.
type OwnerLoad struct {
	// Utilization is the share of the window in which the owner, or the former one, ran or waited for a CPU.
	Utilization float64
	// IterationTime is the mean duration of its iterations, without the waits between them.
	IterationTime time.Duration
	// CoreCount is the CPU time of the process divided by the window.
	CoreCount      float64
	ProcessorCount int
	// LargeValueRate is the bytes per second of the large values that were read or written.
	LargeValueRate float64
}

// ChooseOwnership reports whether the next window has an owner. isOwned tells that for the window of load.
func (p *OwnershipPolicy) ChooseOwnership(isOwned bool, load OwnerLoad) bool {
	if isReleased {
		return false
	}
	p.age++
	switch {
	case !isOwned && p.needsOwner(load):
	case !isOwned || !p.needsSeparateStages(load):
		return isOwned
	case p.age <= trialWindowCount:
		p.failedTrialCount = min(p.failedTrialCount+1, maxFailedTrialCount)
	default:
		p.failedTrialCount = 0
	}
	*p = OwnershipPolicy{failedTrialCount: p.failedTrialCount}
	return !isOwned
}

func (l OwnerLoad) hasLargeValues() bool { return l.LargeValueRate >= maxOwnedLargeValueRate }

// needsSeparateStages records a window with an owner. One with large values counts as saturated.
func (p *OwnershipPolicy) needsSeparateStages(load OwnerLoad) bool {
	if load.hasLargeValues() {
		load.Utilization = 1
	}
	p.excess = max(p.excess+load.Utilization-maxBusyUtilization, 0)
	if load.ProcessorCount == 1 || (load.Utilization < saturatedUtilization && load.IterationTime < minLongIterationTime) {
		p.excess = 0
	}
	return p.excess >= releaseExcess
}

// needsOwner records a window with separate stages.
func (p *OwnershipPolicy) needsOwner(load OwnerLoad) bool {
	maxCoreCount := maxOwnedCoreCount
	if p.age > trialWindowCount<<p.failedTrialCount {
		maxCoreCount = maxTrialCoreCount
	}
	p.lowWindowCount++
	if load.CoreCount >= maxCoreCount || load.Utilization >= maxStageUtilization || load.hasLargeValues() {
		p.lowWindowCount = 0
	}
	return p.lowWindowCount >= acquireWindowCount
}
