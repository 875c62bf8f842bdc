package pacing

import "testing"

func TestCPUCountFollowsTheLoadOfTheNodes(t *testing.T) {
	var policy PackingPolicy
	load := PackedLoad{NodeCount: 40, CPUCount: 32, MaxCPUCount: 32}
	for index, period := range []struct {
		coreCount             float64
		windowCount, expected int
	}{
		{0.01, 100, 32},
		{0.7, windowSampleCount - 1, 32},
		{0.7, 1, 3},
		{1.4, 100, 3},
		{0, 100, 3}, // The host is paused.
		{2.9, 1, 10},
		{1.1, 1, 10},
		{0.7, windowSampleCount - 1, 4},
		{0.7, windowSampleCount, 3},
		{3.1, 1, 32},
	} {
		load.CoreCount = period.coreCount
		for range period.windowCount {
			load.CPUCount = policy.ChooseCPUCount(load)
		}
		if load.CPUCount != period.expected {
			t.Fatalf("period %d, %+v: CPUCount = %d", index, period, load.CPUCount)
		}
	}
}

func TestFewNodesOrFewCPUsAreNotPacked(t *testing.T) {
	for _, load := range []PackedLoad{
		{CoreCount: 0.5, NodeCount: 8, CPUCount: 32, MaxCPUCount: 32},
		{CoreCount: 0.5, NodeCount: 40, CPUCount: 4, MaxCPUCount: 4},
		{CoreCount: 0.5, NodeCount: 40},
	} {
		var policy PackingPolicy
		for range 2 * windowSampleCount {
			if actual := policy.ChooseCPUCount(load); actual != load.MaxCPUCount {
				t.Fatalf("ChooseCPUCount(%+v) = %d, expected MaxCPUCount", load, actual)
			}
		}
	}
}
