package process

import (
	"os/exec"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// startupSlice is the longest time slice that a thread can request, from Linux 6.12. It does not change the share
	// of CPU time, but threads with the default slice of a few milliseconds run first and preempt it.
	startupSlice = 100 * time.Millisecond
	// startupDuration covers the start, the replay and the recovery of a node with 25,000 records.
	startupDuration = 300 * time.Millisecond
)

// startCommand starts command with startupSlice for startupDuration. Its new threads would otherwise each take a slice
// before the serving processes get their next one, and stall those for about 20 ms (journal/process-starts.md).
func startCommand(command *exec.Cmd) error {
	const currentThread = 0
	runtime.LockOSThread() // The child inherits the slice of this thread.
	setSlice(currentThread, startupSlice)
	err := command.Start()
	setSlice(currentThread, 0)
	runtime.UnlockOSThread()
	if err == nil {
		time.AfterFunc(startupDuration, func() { restoreSlices(command.Process.Pid) })
	}
	return err
}

// restoreSlices repeats until no thread has startupSlice, because one that has it may create another meanwhile.
func restoreSlices(processID int) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		threads, _ := procfs.AllThreads(processID) // The process may have exited.
		for _, thread := range threads {
			attributes, err := unix.SchedGetAttr(thread.PID, 0)
			if err == nil && attributes.Runtime == uint64(startupSlice) {
				hasChanged = setSlice(thread.PID, 0) || hasChanged
			}
		}
	}
}

// setSlice reports whether it has changed the time slice of a thread. A slice of 0 is the default.
func setSlice(threadID int, slice time.Duration) bool {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil {
		return false
	}
	attributes.Runtime = uint64(slice)
	return unix.SchedSetAttr(threadID, attributes, 0) == nil
}
