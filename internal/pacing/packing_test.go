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
		{0.5, windowSampleCount - 1, 32},
		{0.5, 1, 3},
		{0.85, 100, 3},
		{0, 100, 3}, // The host is paused.
		{1.9, 1, 10},
		{0.7, 1, 10},
		{0.5, windowSampleCount - 1, 4},
		{0.5, windowSampleCount, 3},
		{2.1, 1, 32},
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

func TestNodesLeaveBusyCPUsOnlyForIdleOnes(t *testing.T) {
	for _, testCase := range []struct {
		idleCoreCount, otherIdleCoreCount float64
		expected                          int
	}{{0.1, 20, 32}, {1.5, 20, 3}, {0.1, 2, 3}} {
		var policy PackingPolicy
		load := PackedLoad{CoreCount: 0.1, NodeCount: 40, CPUCount: 3, MaxCPUCount: 32}
		load.IdleCoreCount, load.OtherIdleCoreCount = testCase.idleCoreCount, testCase.otherIdleCoreCount
		first, second := policy.ChooseCPUCount(load), policy.ChooseCPUCount(load)
		if first != 3 || second != testCase.expected {
			t.Errorf("CPU counts for %+v = %d and %d, expected 3 and %d", load, first, second, testCase.expected)
		}
	}
}

func TestStartingNodesArePackedOnlyBesideOtherLoad(t *testing.T) {
	for otherCoreCount, expected := range map[float64]int{1: 32, 15: 4} {
		var policy PackingPolicy
		load := PackedLoad{CoreCount: 3.9, NodeCount: 40, HasRecentStart: true, CPUCount: 4, MaxCPUCount: 32}
		load.OtherIdleCoreCount = 28 - otherCoreCount
		if actual := policy.ChooseCPUCount(load); actual != expected {
			t.Errorf("ChooseCPUCount(%+v) = %d, expected %d", load, actual, expected)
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
