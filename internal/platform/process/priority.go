package process

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// A process that runs under SCHED_IDLE delays no other: the kernel treats its core as free when it places a waking
// thread. A supervisor starts a recovering node like that, and both of them end it (journal/transfer.md).
const (
	maxBackgroundDuration = 3 * time.Second
	// A process that gets less than minProgressCPUTime in a progressInterval is starving, or has nothing to do.
	progressInterval   = 250 * time.Millisecond
	minProgressCPUTime = 25 * time.Millisecond
	readyPollInterval  = 10 * time.Millisecond
)

// RunInBackground gives the child pid the lowest priority until it stops making progress, ctx ends or
// maxBackgroundDuration has passed. It does nothing without the permission to raise the priority again.
func RunInBackground(ctx context.Context, pid int) {
	if !canRestorePriority() {
		return
	}
	lowerPriority(pid)
	defer restorePriority(pid, os.Getpid())
	var previousCPUTime time.Duration
	for range maxBackgroundDuration / progressInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(progressInterval):
		}
		cpuTime := readChildCPUTime(pid)
		if cpuTime-previousCPUTime < minProgressCPUTime {
			return
		}
		previousCPUTime = cpuTime
	}
}

// LeaveBackground gives this process the priority of its parent as soon as isReady returns true.
func LeaveBackground(isReady func() bool) {
	for startTime := time.Now(); !isReady() && time.Since(startTime) < maxBackgroundDuration; {
		time.Sleep(readyPollInterval)
	}
	restorePriority(os.Getpid(), os.Getppid())
	time.Sleep(time.Second) // A thread that was being created has inherited the low priority.
	restorePriority(os.Getpid(), os.Getppid())
}

// readChildCPUTime returns 0 if the process does not exist.
func readChildCPUTime(pid int) time.Duration {
	var stat procfs.ProcStat
	if child, err := procfs.NewProc(pid); err == nil {
		stat, _ = child.Stat()
	}
	return time.Duration(stat.CPUTime() * float64(time.Second))
}
