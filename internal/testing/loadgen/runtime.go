package loadgen

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	gcPercent = 400
	// One processor is about half busy with requestRatePerProcessor RESP requests per second, or with
	// operationRatePerProcessor operations per second in them.
	requestRatePerProcessor   = 40_000
	operationRatePerProcessor = 2_000_000
	minProcessorCount         = 2
)

// ConfigureGarbageCollector sets the collection target of a generator's process, unless GOGC is set. Its heap is small
// and every answer becomes garbage, so the default target would collect about ten times per second.
func ConfigureGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// LimitProcessors lowers GOMAXPROCS, unless the environment sets it, to what one of generatorCount generators needs
// to send load over RESP. Each further processor would spend its time searching for goroutines and being woken.
func LimitProcessors(load Load, generatorCount int) {
	writeRate := load.Rate / (1 + load.ReadsPerWrite)
	requestRate := writeRate/load.Writes.getMeanRequestSize() + (load.Rate-writeRate)/load.Reads.getMeanRequestSize()
	demand := (requestRate/requestRatePerProcessor + load.Rate/operationRatePerProcessor) / float64(generatorCount)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), minProcessorCount+int(demand)))
	}
}
