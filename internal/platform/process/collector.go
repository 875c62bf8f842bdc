package process

import (
	"os"
	"runtime/debug"
)

// ballast counts as live heap. It is never written, so it is not resident.
var ballast []byte //nolint:unused // Only the garbage collector reads it.

// ConfigureCollector starts a garbage collection when the heap has grown by growthPercent plus minGrowthBytes. It does
// nothing if GOGC is set.
func ConfigureCollector(growthPercent, minGrowthBytes int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(growthPercent)
		ballast = make([]byte, minGrowthBytes*100/growthPercent)
	}
}
