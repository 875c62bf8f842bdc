package process

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// runtimeMinHeapBytes is the lowest heap goal of the Go runtime at a GOGC of 100. It grows in proportion to GOGC.
const runtimeMinHeapBytes = 4 << 20

// ConfigureCollector starts a garbage collection when the heap has grown by growthPercent plus minGrowthBytes, unless
// GOGC is set. It also starts one at 90% of the cgroup's memory limit, unless GOMEMLIMIT is set.
func ConfigureCollector(growthPercent, minGrowthBytes int) {
	configureCollector(growthPercent, minGrowthBytes, memlimit.FromCgroup)
}

func configureCollector(growthPercent, minGrowthBytes int, getMemoryLimit memlimit.Provider) {
	_, _ = memlimit.Set(memlimit.WithProvider(getMemoryLimit)) // Without a cgroup, there is no limit.
	switch {
	case os.Getenv("GOGC") != "":
	case minGrowthBytes == 0:
		debug.SetGCPercent(growthPercent)
	default:
		heapGrowth{growthPercent, minGrowthBytes}.applyAfterEachCollection()
	}
}

type heapGrowth struct{ percent, minBytes int }

// applyAfterEachCollection expresses g as a percentage of the live heap, now and after each later collection. An unused
// allocation would have the same effect, but would count against the memory limit.
func (g heapGrowth) applyAfterEachCollection() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
	}
	metrics.Read(samples)
	var liveBytes int // The runtime applies the percentage to the sum of these.
	for _, sample := range samples {
		liveBytes += int(sample.Value.Uint64())
	}
	growthBytes := liveBytes*g.percent/100 + g.minBytes
	debug.SetGCPercent(1 + min(100*growthBytes/max(liveBytes, 1), 100*(liveBytes+growthBytes)/runtimeMinHeapBytes))
	// The object has a pointer, so that it shares its memory with no live one.
	runtime.AddCleanup(new(*int), heapGrowth.applyAfterEachCollection, g)
}
