package pacing

import "math"

const (
	// Packed nodes get a CPU for each targetPackedLoad cores, and more as soon as they exceed maxPackedLoad on each.
	targetPackedLoad = 0.2
	maxPackedLoad    = 0.3
	// With minPackedCPUCount, a step of 40 nodes takes as long as their wakeups do.
	minPackedCPUCount = 3
	// minNodesPerPackedCPU leaves a few busy nodes to the scheduler, which keeps each on its CPU anyway.
	minNodesPerPackedCPU = 4
	// Below minPackingLoad cores, packing saves nothing. A paused host thus resumes on the CPUs that it had.
	minPackingLoad = 0.2
	// While nodes start on a machine of which other processes use minOtherLoadShare, they get one CPU for each
	// nodesPerStartCPU. That suffices for the rate of starts, and no other thread has to wait behind a replay.
	minOtherLoadShare = 0.25
	nodesPerStartCPU  = 10
	// The nodes return to all CPUs after starvedWindowCount windows in which their own were idle for under
	// maxStarvedIdleShare, and the others for over minFreeIdleShare.
	starvedWindowCount  = 2
	maxStarvedIdleShare = 0.15
	minFreeIdleShare    = 0.4
)

// PackingPolicy decides how many CPUs the nodes of a host may use. Behind a relay, a node runs only briefly in each
// cycle. The kernel wakes it on any idle CPU, whose cache holds another process, so most of that time goes to cache
// misses. Nodes that are packed onto a few CPUs find their data still cached (journal/cpu-packing.md).
type PackingPolicy struct {
	// lowWindowCount is the number of consecutive windows in which fewer CPUs, at most lowCPUCount, would have
	// sufficed.
	lowWindowCount, lowCPUCount int
	starvedCount                int
}

// PackedLoad describes one UtilizationWindow.
type PackedLoad struct {
	// CoreCount is the CPU time of the nodes divided by the window.
	CoreCount float64
	NodeCount int
	// HasRecentStart reports that the host has just started, and a node may still replay or recover.
	HasRecentStart bool
	// The nodes could use CPUCount of the host's MaxCPUCount.
	CPUCount, MaxCPUCount int
	// IdleCoreCount is the idle time of those CPUs divided by the window, and OtherIdleCoreCount that of the rest.
	IdleCoreCount, OtherIdleCoreCount float64
}

// IsShared reports whether other processes keep a good part of the host's CPUs busy.
func (l PackedLoad) IsShared() bool {
	return l.CoreCount+l.IdleCoreCount+l.OtherIdleCoreCount < (1-minOtherLoadShare)*float64(l.MaxCPUCount)
}

// isStarved reports whether other processes fill the nodes' CPUs while the remaining CPUs are idle. The CPU time of the
// nodes then falls, which alone would look like a lower load and keep them there.
func (l PackedLoad) isStarved() bool {
	return l.IdleCoreCount < maxStarvedIdleShare*float64(l.CPUCount) &&
		l.CoreCount <= maxPackedLoad*float64(l.CPUCount) &&
		l.OtherIdleCoreCount > minFreeIdleShare*float64(l.MaxCPUCount-l.CPUCount)
}

// ChooseCPUCount returns the number of CPUs for the next window. It raises the number after one busy window, and lowers
// it only after windowSampleCount windows in which fewer would have sufficed.
func (p *PackingPolicy) ChooseCPUCount(load PackedLoad) int {
	maxPackedCount := min(load.MaxCPUCount/2, load.NodeCount/minNodesPerPackedCPU)
	startCount := max(load.NodeCount/nodesPerStartCPU, minPackedCPUCount)
	if load.HasRecentStart && load.IsShared() && startCount <= maxPackedCount {
		*p = PackingPolicy{}
		return startCount
	}
	if !load.isStarved() {
		p.starvedCount = 0
	} else if p.starvedCount++; p.starvedCount >= starvedWindowCount {
		*p = PackingPolicy{}
		return load.MaxCPUCount
	}
	neededCount := max(int(math.Ceil(load.CoreCount/targetPackedLoad)), minPackedCPUCount)
	if neededCount > maxPackedCount {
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
