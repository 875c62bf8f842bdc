package process

import (
	"context"
	"runtime"
	"syscall"
	"time"
)

const (
	scalingInterval = 100 * time.Millisecond
	// The processor count doubles after one interval at growUtilization. It falls by a quarter, and at least by one,
	// after shrinkIntervalCount intervals in which the remaining processors would have stayed below shrinkUtilization.
	growUtilization     = 0.7
	shrinkUtilization   = 0.55
	shrinkIntervalCount = 3
)

// ScaleProcessors keeps GOMAXPROCS between 1 and its initial value, at the number that the load needs, until ctx ends.
// The Go scheduler wakes a thread for each goroutine that becomes runnable while a processor is idle, and that costs
// more than handling a request does (journal/data-path.md).
//
// With startsAtOne, it does not begin at the initial value. A node that recovers would wake all those threads.
func ScaleProcessors(ctx context.Context, startsAtOne bool) {
	scaler := processorScaler{count: runtime.GOMAXPROCS(0), maxCount: runtime.GOMAXPROCS(0)}
	if startsAtOne {
		scaler.count = 1
		runtime.GOMAXPROCS(1)
	}
	previousTime, previousCPUTime := time.Now(), readCPUTime()
	for scaler.maxCount > 1 && ctx.Err() == nil {
		time.Sleep(scalingInterval)
		now, cpuTime := time.Now(), readCPUTime()
		runtime.GOMAXPROCS(scaler.recordUsage(float64(cpuTime-previousCPUTime) / float64(now.Sub(previousTime))))
		previousTime, previousCPUTime = now, cpuTime
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type processorScaler struct {
	count, maxCount int
	// lowIntervalCount is the number of consecutive intervals in which fewer processors would have sufficed.
	lowIntervalCount int
}

// recordUsage returns the processor count after an interval in which the process used this many cores.
func (s *processorScaler) recordUsage(cores float64) int {
	smallerCount := s.count - max(s.count/4, 1)
	switch {
	case cores >= growUtilization*float64(s.count):
		s.count, s.lowIntervalCount = min(2*s.count, s.maxCount), 0
	case cores >= shrinkUtilization*float64(smallerCount):
		s.lowIntervalCount = 0
	case s.lowIntervalCount+1 >= shrinkIntervalCount:
		s.count = smallerCount
	default:
		s.lowIntervalCount++
	}
	return s.count
}
