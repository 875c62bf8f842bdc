package pacing

const (
	// releaseUtilization is higher than growUtilization, because a stage that falls behind makes larger batches, which
	// are cheaper.
	releaseUtilization = 0.92
	// maxOwnedCoreCount is about the CPU time of separate stages that one goroutine runs at releaseUtilization.
	maxOwnedCoreCount = 1.2
	// acquireWindowCount is the number of consecutive windows below maxOwnedCoreCount after which the stages join.
	acquireWindowCount = 3
)

// OwnershipPolicy decides whether one goroutine, the owner, runs all stages of a server. Separate goroutines take about
// 30% more CPU time, and are faster only if the owner is saturated.
type OwnershipPolicy struct{ lowWindowCount int }

// OwnerLoad describes one UtilizationWindow.
type OwnerLoad struct {
	// Utilization is the share of the window in which the owner ran or waited for a CPU.
	Utilization float64
	// CoreCount is the CPU time of the process divided by the window.
	CoreCount      float64
	ProcessorCount int
}

// ChooseOwnership reports whether the next window has an owner. isOwned tells that for the window of load.
func (p *OwnershipPolicy) ChooseOwnership(isOwned bool, load OwnerLoad) bool {
	p.lowWindowCount++
	if isOwned || load.CoreCount >= maxOwnedCoreCount {
		p.lowWindowCount = 0
	}
	return load.ProcessorCount == 1 || (isOwned && load.Utilization < releaseUtilization) ||
		p.lowWindowCount >= acquireWindowCount
}
