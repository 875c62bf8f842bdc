package process

import (
	"runtime"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// canRestorePriority reports whether a thread can leave SCHED_IDLE, which needs CAP_SYS_NICE or an RLIMIT_NICE of 20.
var canRestorePriority = sync.OnceValue(func() bool {
	result := make(chan bool)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, whatever its policy is then.
		result <- changePolicy(0, unix.SCHED_NORMAL, unix.SCHED_IDLE) &&
			changePolicy(0, unix.SCHED_IDLE, unix.SCHED_NORMAL)
	}()
	return <-result
})

func lowerPriority(pid int) { changePolicyOfThreads(pid, unix.SCHED_NORMAL, unix.SCHED_IDLE) }

// restorePriority undoes lowerPriority, unless pid has inherited its policy from parentPID.
func restorePriority(pid, parentPID int) {
	if parent, err := unix.SchedGetAttr(parentPID, 0); err != nil || parent.Policy != unix.SCHED_IDLE {
		changePolicyOfThreads(pid, unix.SCHED_IDLE, unix.SCHED_NORMAL)
	}
}

// changePolicyOfThreads repeats its pass until nothing changes, because a new thread inherits its creator's policy.
func changePolicyOfThreads(pid int, from, to uint32) {
	for isChanged := true; isChanged; {
		isChanged = false
		threads, _ := procfs.AllThreads(pid) // It fails if the process has ended.
		for _, thread := range threads {
			isChanged = changePolicy(thread.PID, from, to) || isChanged
		}
	}
}

// changePolicy keeps the thread's nice value. The threadID 0 is the calling thread.
func changePolicy(threadID int, from, to uint32) (isChanged bool) {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil || attributes.Policy != from {
		return false
	}
	return unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: to, Nice: attributes.Nice}, 0) == nil
}
