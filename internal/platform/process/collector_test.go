package process

import (
	"runtime"
	"runtime/metrics"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

func readMebibytes(metricName string) int {
	samples := []metrics.Sample{{Name: metricName}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64() >> 20)
}

func TestHeapGoalFollowsTheLiveHeapWithinTheMemoryLimit(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	configureCollector(50, 16<<20, memlimit.Limit(200<<20))
	for _, step := range []struct{ usedMiB, minGoalMiB, maxGoalMiB int }{
		{0, 16, 20}, {64, 112, 116}, {0, 16, 20}, {128, 140, 180}, // The last would be 208 without the limit.
	} {
		used := make([]byte, step.usedMiB<<20)
		runtime.GC()
		if liveMiB := readMebibytes("/gc/heap/live:bytes"); liveMiB > step.usedMiB+2 {
			t.Fatalf("live heap = %d MiB, expected about the %d MiB in use", liveMiB, step.usedMiB)
		}
		testkit.WaitUntil(t, "the heap goal has followed the live heap", func() bool {
			runtime.GC()
			goalMiB := readMebibytes("/gc/heap/goal:bytes")
			return step.minGoalMiB <= goalMiB && goalMiB <= step.maxGoalMiB
		})
		runtime.KeepAlive(used)
	}
}
