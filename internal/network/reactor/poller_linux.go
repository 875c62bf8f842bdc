package reactor

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/platform"
)

// IsSupported reports whether New works on this operating system.
const IsSupported = true

// maxEventCount is the number of sockets that one poll reports.
const maxEventCount = 128

// poller reports edge-triggered readiness of sockets.
//
// It waits in the poller of the Go runtime, so that waiting occupies no thread. The runtime watches gate, an epoll
// instance whose members are the epoll instance of the sockets, a timerfd and the owner's descriptor.
type poller struct {
	descriptor, gateDescriptor, timerDescriptor int
	gate                                        *os.File
	rawGate                                     syscall.RawConn
	// checkCallback is checkGate. It is bound once, because a method value allocates.
	checkCallback func(uintptr) bool
	checkCount    int
	events        [maxEventCount]unix.EpollEvent

	ownerDescriptor int
	isOwnerWatched  bool
	// armedDeadline is the last expiry that the timerfd was set to.
	armedDeadline time.Duration
}

// newPoller is called once, at the start of a process, and so leaves its descriptors open on failure.
func newPoller() (*poller, error) {
	descriptor, socketsErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	gate, gateErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err := errors.Join(socketsErr, gateErr, timerErr, unix.SetNonblock(gate, true),
		unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}),
	); err != nil {
		return nil, os.NewSyscallError("epoll", err)
	}
	p := &poller{descriptor: descriptor, gateDescriptor: gate, timerDescriptor: timer}
	p.gate, p.checkCallback = os.NewFile(uintptr(gate), "epoll"), p.checkGate
	var err error
	p.rawGate, err = p.gate.SyscallConn()
	// Setting a deadline fails if the runtime cannot watch the gate.
	return p, errors.Join(err, p.gate.SetReadDeadline(time.Time{}))
}

// addSocket watches descriptor until it is closed.
func (p *poller) addSocket(descriptor int) error {
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (p *poller) addOwnerDescriptor(descriptor int) error {
	p.ownerDescriptor = descriptor
	return os.NewSyscallError("epoll_ctl",
		unix.EpollCtl(p.gateDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{}))
}

// takeEvents makes a raw system call, because one that the scheduler accounts for wakes its monitor thread.
func (p *poller) takeEvents(descriptor int) []unix.EpollEvent {
	eventCount, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor),
		uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	return p.events[:max(int(eventCount), 0)]
}

// pollEvents iterates over the pending events.
func (p *poller) pollEvents(yield func(descriptor int, events eventSet) bool) {
	for _, event := range p.takeEvents(p.descriptor) {
		var events eventSet
		if event.Events&unix.EPOLLIN != 0 {
			events |= eventReadable
		}
		if event.Events&unix.EPOLLOUT != 0 {
			events |= eventWritable
		}
		if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			events |= eventPeerClosed | eventWritable
		}
		if !yield(int(event.Fd), events) {
			return
		}
	}
}

// checkGate asks the kernel only before the wait. An expiry that it leaves in the gate ends the next wait early.
func (p *poller) checkGate(uintptr) (isFinished bool) {
	p.checkCount++
	return p.checkCount > 1 || len(p.takeEvents(p.gateDescriptor)) > 0
}

// waitForEvents waits for an event or for interruptWait, at most until deadline.
func (p *poller) waitForEvents(includesOwner bool, deadline time.Duration) {
	if p.isOwnerWatched != includesOwner {
		p.isOwnerWatched = includesOwner
		var event unix.EpollEvent
		if includesOwner {
			event.Events = unix.EPOLLIN
		}
		// It fails only if the owner has closed its descriptor.
		_ = unix.EpollCtl(p.gateDescriptor, unix.EPOLL_CTL_MOD, p.ownerDescriptor, &event)
	}
	p.armTimer(deadline)
	p.checkCount = 0
	if p.rawGate.Read(p.checkCallback) != nil {
		_ = p.gate.SetReadDeadline(time.Time{}) // The gate is never closed.
	}
}

// armTimer keeps an earlier expiry, because most waits end with an event, and arming is slow (platform.TimerSlack).
func (p *poller) armTimer(deadline time.Duration) {
	now := platform.System{}.Now()
	if deadline == platform.NoTimeout || (now < p.armedDeadline && p.armedDeadline-platform.TimerSlack < deadline) {
		return
	}
	p.armedDeadline = deadline
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(deadline-now, 1)))}
	_ = unix.TimerfdSettime(p.timerDescriptor, 0, &setting, nil) // It fails only for invalid arguments.
}

// interruptWait ends the current or next waitForEvents. Any goroutine may call it.
func (p *poller) interruptWait() {
	_ = p.gate.SetReadDeadline(time.Unix(1, 0)) // The gate is never closed.
}
