package coordinator

import (
	"runtime"
	"slices"
	"testing"
)

func TestLoopCountDoublesUpToHalfOfTheProcessorsAndHalvesWhenIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(12))
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		activeCount := &n.coordinator.activeLoopCount
		var actual []uint32
		utilizations := []float64{0, 1, 1, 0.6, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0}
		for _, utilization := range utilizations {
			n.coordinator.loops[activeCount.Load()-1].adjustLoopCount(utilization)
			actual = append(actual, activeCount.Load())
		}
		expected := []uint32{1, 1, 1, 1, 1, 1, 2, 2, 2, 4, 4, 4, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 3}
		if !slices.Equal(actual, expected) {
			t.Errorf("loop counts = %v, expected %v", actual, expected)
		}
	})
}
