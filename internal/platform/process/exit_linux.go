package process

import (
	"os"

	"golang.org/x/sys/unix"
)

// awaitExit waits in the poller of the Go runtime until a child has exited, and returns early after any error. A
// goroutine that blocks in wait(2) keeps its processor for up to 20 ms, so two of them stall a process that has two.
func awaitExit(processID int) {
	descriptor, err := unix.PidfdOpen(processID, unix.PIDFD_NONBLOCK)
	if err != nil {
		return
	}
	file := os.NewFile(uintptr(descriptor), "pidfd")
	defer file.Close()
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Read(func(descriptor uintptr) (isFinished bool) {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			return readyCount > 0 || err != nil
		})
	}
}
