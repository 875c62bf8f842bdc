package process

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/korimo/quoreg/internal/pacing"
)

// A process reads its time in the run queue, which takes one file per thread, only if that can change its choice.
const (
	// minContendedUtilization is the share of its processors below which it keeps its count or shrinks.
	minContendedUtilization = 0.25
	// maxContendedCoreCount is the CPU time per second from which it has two processors in any case.
	maxContendedCoreCount = 0.7
)

// ScaleProcessors keeps GOMAXPROCS between 1 and its initial value, at the number that the load needs, until ctx ends.
// The Go scheduler wakes a thread for each goroutine that becomes runnable while a processor is idle, and that costs
// more than handling a request does (journal/data-path.md).
//
// A node begins at one processor, because its recovery would wake all the threads. Time in the run queue counts as
// demand only toward the second processor of a gateway or relay. Further threads would lengthen that queue.
func ScaleProcessors(ctx context.Context, isNode bool) {
	var policy pacing.ConcurrencyPolicy
	var runQueue runQueueMeter
	count, maxCount := runtime.GOMAXPROCS(0), runtime.GOMAXPROCS(0)
	if isNode {
		count = 1
	}
	previousTime, previousCPUTime := time.Now(), ReadCPUTime()
	for maxCount > 1 && ctx.Err() == nil {
		runtime.GOMAXPROCS(count)
		time.Sleep(pacing.UtilizationWindow)
		now, cpuTime := time.Now(), ReadCPUTime()
		utilization := float64(cpuTime-previousCPUTime) / float64(now.Sub(previousTime)) / float64(count)
		if !isNode && count <= 2 && utilization >= minContendedUtilization &&
			utilization*float64(count) < maxContendedCoreCount {
			utilization = max(utilization, min(utilization*(1+runQueue.measureWaitRatio()), 1/float64(count)))
		}
		count = policy.ChooseCount(count, maxCount, utilization)
		previousTime, previousCPUTime = now, cpuTime
	}
}

// ReadCPUTime returns the user and kernel time of this process.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runQueueMeter holds the nanoseconds for which the threads of the process have run, and have waited for a CPU.
type runQueueMeter struct{ running, waiting float64 }

// measureWaitRatio returns the waiting time per running time since its last call. It is 0 without Linux's /proc.
func (m *runQueueMeter) measureWaitRatio() float64 {
	previous := *m
	*m = runQueueMeter{}
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		times, _ := thread.Schedstat() // A thread that has ended adds nothing.
		m.running += float64(times.RunningNanoseconds)
		m.waiting += float64(times.WaitingNanoseconds)
	}
	return max(m.waiting-previous.waiting, 0) / max(m.running-previous.running, 1)
}
