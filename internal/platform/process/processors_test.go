package process

import "testing"

func TestProcessorCountFollowsTheLoadWithoutOscillating(t *testing.T) {
	const maxCount, intervalCount = 24, 100
	scaler := processorScaler{count: maxCount, maxCount: maxCount}
	for _, step := range []struct {
		demandCores              float64
		minExpected, maxExpected int
	}{{0, 1, 1}, {3, 4, 8}, {100, maxCount, maxCount}, {5, 6, 12}, {0.1, 1, 1}} {
		runInterval := func() int { return scaler.recordUsage(min(step.demandCores, float64(scaler.count))) }
		for range intervalCount {
			runInterval()
		}
		steadyCount := scaler.count
		for range intervalCount {
			actual := runInterval()
			if actual != steadyCount || actual < step.minExpected || actual > step.maxExpected {
				t.Fatalf("processor count = %d after %d for %+v, expected a constant in that range",
					actual, steadyCount, step)
			}
		}
	}
}

func TestSingleIdleIntervalsKeepTheProcessorCount(t *testing.T) {
	scaler := processorScaler{count: 8, maxCount: 8}
	for index := range 100 {
		if actual := scaler.recordUsage(float64(index % 2 * 8)); actual != 8 {
			t.Fatalf("processor count = %d after interval %d, expected 8", actual, index)
		}
	}
}
