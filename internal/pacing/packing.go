package pacing

import "math"

const (
	// Packed nodes get a CPU for each targetPackedLoad cores, and more as soon as they exceed maxPackedLoad on each.
	targetPackedLoad = 0.3
	maxPackedLoad    = 0.5
	// With minPackedCPUCount, a step of 40 nodes takes as long as their wakeups do.
	minPackedCPUCount = 3
	// minNodesPerPackedCPU leaves a few busy nodes to the scheduler, which keeps each on its CPU anyway.
	minNodesPerPackedCPU = 4
	// Below minPackingLoad cores, packing saves nothing. A paused host thus resumes on the CPUs that it had.
	minPackingLoad = 0.2
	// The nodes leave their CPUs after starvedWindowCount windows in which those were idle for under maxStarvedIdleShare,
	// and the others for over minFreeIdleShare. Their own CPU time falls when other processes take those CPUs.
	starvedWindowCount  = 2
	maxStarvedIdleShare = 0.15
	minFreeIdleShare    = 0.4
)

// PackingPolicy decides how many CPUs the nodes of a host may use. The kernel wakes each node on any idle CPU, whose
// cache holds another process. On a few CPUs of their own, they take a fifth less time (journal/cpu-packing.md).
type PackingPolicy struct {
	// lowWindowCount is the number of consecutive windows in which fewer CPUs, at most lowCPUCount, would have sufficed.
	lowWindowCount, lowCPUCount int
	starvedCount                int
}

// PackedLoad describes one UtilizationWindow.
type PackedLoad struct {
	// CoreCount is the CPU time of the nodes divided by the window.
	CoreCount float64
	NodeCount int
	// The nodes could use CPUCount of the host's MaxCPUCount.
	CPUCount, MaxCPUCount int
	// IdleCoreCount is the idle time of those CPUs divided by the window, and OtherIdleCoreCount that of the rest.
	IdleCoreCount, OtherIdleCoreCount float64
}

func (l PackedLoad) isStarved() bool {
	return l.IdleCoreCount < maxStarvedIdleShare*float64(l.CPUCount) && l.CoreCount <= maxPackedLoad*float64(l.CPUCount) &&
		l.OtherIdleCoreCount > minFreeIdleShare*float64(l.MaxCPUCount-l.CPUCount)
}

// ChooseCPUCount returns the number of CPUs for the next window.
func (p *PackingPolicy) ChooseCPUCount(load PackedLoad) int {
	if !load.isStarved() {
		p.starvedCount = 0
	} else if p.starvedCount++; p.starvedCount >= starvedWindowCount {
		*p = PackingPolicy{}
		return load.MaxCPUCount
	}
	neededCount := max(int(math.Ceil(load.CoreCount/targetPackedLoad)), minPackedCPUCount)
	if neededCount > min(load.MaxCPUCount/2, load.NodeCount/minNodesPerPackedCPU) {
		neededCount = load.MaxCPUCount
	}
	if neededCount >= load.CPUCount || load.CoreCount < minPackingLoad {
		p.lowWindowCount, p.lowCPUCount = 0, 0
		if load.CoreCount > maxPackedLoad*float64(load.CPUCount) {
			return neededCount
		}
		return load.CPUCount
	}
	p.lowWindowCount, p.lowCPUCount = p.lowWindowCount+1, max(p.lowCPUCount, neededCount)
	if p.lowWindowCount < windowSampleCount {
		return load.CPUCount
	}
	neededCount, *p = p.lowCPUCount, PackingPolicy{}
	return neededCount
}
