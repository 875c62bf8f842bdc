package eventloop

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// IsSupported reports whether New works on this operating system.
const IsSupported = true

const maxEventCount = 256

// poller reports edge-triggered events of sockets.
type poller struct {
	descriptor int
	events     [maxEventCount]unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{descriptor: descriptor}, os.NewSyscallError("epoll_create1", err)
}

// addSocket watches descriptor until it is closed.
func (p *poller) addSocket(descriptor int) error {
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// pollEvents iterates over the pending events.
func (p *poller) pollEvents(yield func(descriptor int, isPeerClosed bool) bool) {
	// After EINTR, the next call returns the events.
	eventCount, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor),
		uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	for _, event := range p.events[:max(int(eventCount), 0)] {
		if !yield(int(event.Fd), event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0) {
			return
		}
	}
}

func (p *poller) close() { _ = unix.Close(p.descriptor) }

// Sleep blocks the thread for at most about duration. time.Sleep would round up to 1 ms, and wake other threads. The
// goroutine keeps its processor. The signal with which the runtime preempts it only shortens the sleep.
func Sleep(duration time.Duration) {
	if duration > 0 {
		timeout := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}
