package pacing

import (
	"testing"
	"time"
)

func TestOwnershipEndsAtSaturationAndReturnsAfterFourLowWindows(t *testing.T) {
	var policy OwnershipPolicy
	isOwned := true
	for index, window := range []struct {
		load     OwnerLoad
		expected bool
	}{
		{OwnerLoad{Utilization: 1, ProcessorCount: 2}, true},
		{OwnerLoad{Utilization: 0.95, ProcessorCount: 2}, true},
		{OwnerLoad{Utilization: 1, ProcessorCount: 1}, true}, // Other goroutines would have no processor.
		{OwnerLoad{Utilization: 1, ProcessorCount: 1}, true},
		{OwnerLoad{Utilization: 1, ProcessorCount: 2}, true},
		{OwnerLoad{Utilization: 1, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 0.9, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 1.1, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 0.9, ProcessorCount: 2}, false},
		{OwnerLoad{Utilization: 0.9, CoreCount: 0.6, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 0.9, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 0.9, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 0.9, ProcessorCount: 2}, false},
		{OwnerLoad{CoreCount: 0.9, ProcessorCount: 2}, true},
	} {
		if isOwned = policy.ChooseOwnership(isOwned, window.load); isOwned != window.expected {
			t.Fatalf("window %d with %+v: isOwned = %v, expected %v", index, window.load, isOwned, window.expected)
		}
	}
}

func TestOwnershipEndsBeforeSaturationOnlyWithLongIterations(t *testing.T) {
	const maxWindowCount = 1000
	for _, testCase := range []struct {
		utilizations  []float64
		iterationTime time.Duration
		expected      int
	}{
		{[]float64{0.9}, time.Millisecond, 6},
		{[]float64{0.84, 0.96}, time.Millisecond, 6},
		{[]float64{0.65, 1}, time.Millisecond, maxWindowCount},
		{[]float64{0.95}, 150 * time.Microsecond, maxWindowCount},
	} {
		var policy OwnershipPolicy
		actual := 0
		for isOwned := true; isOwned && actual < maxWindowCount; actual++ {
			isOwned = policy.ChooseOwnership(true, OwnerLoad{
				Utilization:   testCase.utilizations[actual%len(testCase.utilizations)],
				IterationTime: testCase.iterationTime, ProcessorCount: 2,
			})
		}
		if actual != testCase.expected {
			t.Errorf("%+v: the ownership lasted for %d windows", testCase, actual)
		}
	}
}

func TestSeparateStagesTryOneOwnerAtDoublingIntervals(t *testing.T) {
	var policy OwnershipPolicy
	separate, saturated := OwnerLoad{CoreCount: 1.7, ProcessorCount: 4}, OwnerLoad{Utilization: 1, ProcessorCount: 4}
	for _, expected := range []int{24, 44, 84, 164, 324, 644, 1284, 1284} {
		actual := 1
		for actual <= expected && !policy.ChooseOwnership(false, separate) {
			actual++
		}
		if actual != expected {
			t.Fatalf("the stages joined after %d windows, expected %d", actual, expected)
		}
		if !policy.ChooseOwnership(true, saturated) || policy.ChooseOwnership(true, saturated) {
			t.Fatal("expected the stages to separate after two saturated windows")
		}
	}
}

func TestLargeValuesKeepTheStagesSeparateBelowSaturation(t *testing.T) {
	for _, testCase := range []struct {
		load     OwnerLoad
		expected bool
	}{
		{OwnerLoad{Utilization: 0.3, CoreCount: 0.6, ProcessorCount: 2, LargeValueRate: 200 << 20}, false},
		{OwnerLoad{Utilization: 0.3, CoreCount: 0.6, ProcessorCount: 2, LargeValueRate: 40 << 20}, true},
	} {
		for _, isOwned := range []bool{true, false} {
			var policy OwnershipPolicy
			for index := range 20 {
				isOwned = policy.ChooseOwnership(isOwned, testCase.load)
				if index >= acquireWindowCount && isOwned != testCase.expected {
					t.Fatalf("window %d with %+v: isOwned = %v", index, testCase.load, isOwned)
				}
			}
		}
	}
}

func TestBusyThreadLengthensTheIntervalByTheFixedCostOfAFlush(t *testing.T) {
	const us = time.Microsecond
	for _, testCase := range []struct {
		flush    Flush
		expected time.Duration
	}{
		{Flush{ConnectionCount: 5, Utilization: 0.5}, 0},
		{Flush{ConnectionCount: 5, Utilization: 0.725}, 75 * us},
		{Flush{ConnectionCount: 5, Utilization: 1, EndTime: 900 * us}, 150 * us},
		{Flush{ConnectionCount: 5, Utilization: 1, SectionCount: 200}, 990 * us},
		{Flush{ConnectionCount: 5, Utilization: 1, SectionCount: 320}, 1000 * us},
		{Flush{ConnectionCount: 5, Utilization: 1, SectionCount: 1000}, 2800 * us},
		{Flush{ConnectionCount: 200, Utilization: 1}, 1000 * us},
	} {
		busy, idle := FlushPolicy{Parameters: DefaultParameters}, FlushPolicy{Parameters: DefaultParameters}
		flush := testCase.flush
		busy.RecordFlush(flush)
		flush.Utilization = 0
		idle.RecordFlush(flush)
		if actual := (busy.Interval() - idle.Interval()).Round(us); actual != testCase.expected {
			t.Errorf("%+v adds %v to the interval, expected %v", testCase.flush, actual, testCase.expected)
		}
	}
}
