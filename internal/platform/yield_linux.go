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

// Yield waits in the poller for an event of its own. runtime.Gosched would resume the caller without a poll.
func (p *polledSystem) Yield() {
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
