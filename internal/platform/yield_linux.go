package platform

import (
	"encoding/binary"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// openYieldEvent returns an eventfd that is never read or closed. Each write raises an edge in the Go poller.
func openYieldEvent() (syscall.RawConn, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	return os.NewFile(uintptr(descriptor), "eventfd").SyscallConn()
}

// Yield implements Runtime.
func (p *polledSystem) Yield() {
	p.yieldProcessor()
	p.yieldCPU()
}

// yieldCPU has the effect of SCHED_IDLE, which a thread cannot leave without a privilege (journal/background-work.md).
func (p *polledSystem) yieldCPU() {
	p.mutex.Lock()
	startTime := p.Now()
	isPermitted := p.yieldBudget.PermitsYield(startTime)
	p.mutex.Unlock()
	if !isPermitted {
		return
	}
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.yieldBudget.RecordYield(startTime, p.Now())
}

// yieldProcessor waits in the poller for an event of its own. runtime.Gosched would resume the caller without a poll.
func (p *polledSystem) yieldProcessor() {
	isWritten := false
	_ = p.yields.Read(func(descriptor uintptr) (isFinished bool) { // It fails only for a closed file.
		if isFinished, isWritten = isWritten, true; !isFinished {
			var increment [8]byte
			binary.NativeEndian.PutUint64(increment[:], 1)
			transferBytes(unix.SYS_WRITE, descriptor, increment[:])
		}
		return isFinished
	})
}
