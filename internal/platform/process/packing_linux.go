package process

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/pacing"
)

// packedProcess is what PackProcesses knows of one process.
type packedProcess struct {
	cpuTime time.Duration
	// cpuCount is the number of CPUs that it was last given, or 0.
	cpuCount int
}

// PackProcesses keeps the children that listPIDs returns on as few of this process's CPUs as pacing.PackingPolicy
// allows, until ctx ends.
func PackProcesses(ctx context.Context, listPIDs func() []int) {
	var policy pacing.PackingPolicy
	var previous map[int]packedProcess
	var selection cpuSelection
	defer selection.resize(nil, 0)
	cpus := listCPUs()
	cpuCount, previousTime := len(cpus), time.Now()
	for ticks := time.Tick(pacing.UtilizationWindow); ; {
		select {
		case <-ctx.Done():
			for pid := range previous { // A node copies its log when it stops.
				scheduleThreads(pid, cpus, unix.SCHED_NORMAL)
			}
			return
		case <-ticks:
		}
		now, current, cpuTime := time.Now(), make(map[int]packedProcess, len(previous)), time.Duration(0)
		for _, pid := range listPIDs() {
			process := packedProcess{cpuTime: readProcessCPUTime(pid), cpuCount: previous[pid].cpuCount}
			current[pid], cpuTime = process, cpuTime+max(process.cpuTime-previous[pid].cpuTime, 0)
		}
		cpuCount = policy.ChooseCPUCount(pacing.PackedLoad{
			CoreCount: float64(cpuTime) / float64(now.Sub(previousTime)), NodeCount: len(current),
			CPUCount: cpuCount, MaxCPUCount: len(cpus),
		})
		// A packed node preempts neither the previous one nor a gateway or relay that happens to run on its CPU.
		selected, schedulingPolicy := cpus, uint32(unix.SCHED_NORMAL)
		if cpuCount < len(cpus) {
			selected, schedulingPolicy = selection.resize(cpus, cpuCount), unix.SCHED_BATCH
		}
		for pid, process := range current {
			if process.cpuCount == 0 { // A new process has inherited all CPUs, and counts them when it starts.
				process.cpuCount = len(cpus)
			} else if process.cpuCount != cpuCount {
				process.cpuCount = cpuCount
				scheduleThreads(pid, selected, schedulingPolicy)
			}
			current[pid] = process
		}
		previous, previousTime = current, now
	}
}

// readProcessCPUTime returns 0 for a process that has ended.
func readProcessCPUTime(pid int) time.Duration {
	const schedulerClock = 2 // The clock ID is that of clock_getcpuclockid(3).
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpuTime)
	return time.Duration(cpuTime.Nano())
}

// scheduleThreads ignores failures, as for a thread that has ended, because they cost only CPU time. It leaves any
// policy other than SCHED_NORMAL and SCHED_BATCH as the operator has set it.
func scheduleThreads(pid int, cpus []int, schedulingPolicy uint32) {
	var allowed unix.CPUSet
	for _, cpu := range cpus {
		allowed.Set(cpu)
	}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		_ = unix.SchedSetaffinity(thread.PID, &allowed)
		current, err := unix.SchedGetAttr(thread.PID, 0)
		if err == nil && (current.Policy == unix.SCHED_NORMAL || current.Policy == unix.SCHED_BATCH) {
			_ = unix.SchedSetAttr(thread.PID, &unix.SchedAttr{Policy: schedulingPolicy, Nice: current.Nice}, 0)
		}
	}
}
