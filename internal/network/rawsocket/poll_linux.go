package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// PollPeerClosed is the poll event for a received FIN, even behind unread data.
const PollPeerClosed = unix.POLLRDHUP

func pollDescriptor(request unix.PollFd) (eventCount int) {
	var timeout unix.Timespec
	result, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1,
		uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return int(result)
}
