package pacing

import "testing"

func TestOwnershipEndsAtSaturationAndReturnsAfterThreeLowWindows(t *testing.T) {
	var policy OwnershipPolicy
	isOwned := true
	for index, window := range []struct {
		load     OwnerLoad
		expected bool
	}{
		{OwnerLoad{Utilization: 0.85, CoreCount: 1.5, ProcessorCount: 2}, true},
		{OwnerLoad{Utilization: 1, CoreCount: 1, ProcessorCount: 1}, true}, // Other goroutines would have no processor.
		{OwnerLoad{Utilization: 0.95, CoreCount: 0.95, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 1, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 1.5, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 1, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 1, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 1, ProcessorCount: 2}, true},
	} {
		if isOwned = policy.ChooseOwnership(isOwned, window.load); isOwned != window.expected {
			t.Fatalf("window %d with %+v: isOwned = %v, expected %v", index, window.load, isOwned, window.expected)
		}
	}
}
