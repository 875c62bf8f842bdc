package poller

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller reports edge-triggered readiness of sockets.
//
// It waits in the poller of the Go runtime, so that waiting occupies no thread. The runtime watches gate, an epoll
// instance whose only member is the epoll instance of the sockets. While that membership is disabled, events accumulate
// without waking a thread.
type Poller struct {
	pollClock
	descriptor     int
	gateDescriptor int
	gate           *os.File
	rawGate        syscall.RawConn
	isGateOpen     bool
	// collectCallback is collectEvents. It is bound once, because a method value allocates.
	collectCallback func(uintptr) bool
	eventCount      int
	events          [maxEventCount]unix.EpollEvent
}

// New returns a Poller without sockets.
func New() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	gateDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(descriptor))
	}
	setupErr := errors.Join(unix.SetNonblock(gateDescriptor, true),
		unix.EpollCtl(gateDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{}))
	p := &Poller{descriptor: descriptor, gateDescriptor: gateDescriptor}
	p.gate = os.NewFile(uintptr(gateDescriptor), "epoll")
	p.collectCallback = p.collectEvents
	p.rawGate, err = p.gate.SyscallConn()
	// Setting a deadline fails if the runtime cannot watch the gate.
	if err := errors.Join(setupErr, err, p.gate.SetReadDeadline(time.Time{})); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// AddSocket watches descriptor until it is closed.
func (p *Poller) AddSocket(descriptor int) error {
	const events = unix.EPOLLIN | unix.EPOLLPRI | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// Poll returns the number of events, which GetEvent then describes. If shouldWait is true, it waits for an event
// or for InterruptWait.
func (p *Poller) Poll(shouldWait bool) int {
	if !shouldWait {
		p.collectEvents(0)
		return p.eventCount
	}
	p.SetWakeups(true)
	p.eventCount = 0
	if p.rawGate.Read(p.collectCallback) != nil {
		_ = p.gate.SetReadDeadline(time.Time{}) // It fails only after close.
	}
	return p.eventCount
}

// collectEvents makes a raw system call, because one that the scheduler accounts for wakes its monitor thread.
func (p *Poller) collectEvents(uintptr) (hasEvents bool) {
	startTime := readWallClock()
	eventCount, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor),
		uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	p.recordPoll(startTime, int(eventCount))
	p.eventCount = max(int(eventCount), 0)
	return p.eventCount > 0
}

// GetEvent describes one event of the last Poll.
func (p *Poller) GetEvent(index int) (descriptor int, events Events) {
	event := &p.events[index]
	if event.Events&unix.EPOLLIN != 0 {
		events |= Readable
	}
	if event.Events&unix.EPOLLPRI != 0 {
		events |= UrgentData
	}
	if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		events |= PeerClosed
	}
	return int(event.Fd), events
}

// SetWakeups selects whether an event wakes a thread of the runtime.
func (p *Poller) SetWakeups(isEnabled bool) {
	if p.isGateOpen == isEnabled {
		return
	}
	p.isGateOpen = isEnabled
	var event unix.EpollEvent
	if isEnabled {
		event.Events = unix.EPOLLIN
	}
	// Modifying an existing member allocates nothing, and cannot fail.
	_ = unix.EpollCtl(p.gateDescriptor, unix.EPOLL_CTL_MOD, p.descriptor, &event)
}

// InterruptWait ends the current or next wait of Poll. Any goroutine may call it.
func (p *Poller) InterruptWait() {
	_ = p.gate.SetReadDeadline(time.Unix(1, 0)) // It fails only after close.
}

// Close closes the descriptors of p, but not its sockets.
func (p *Poller) Close() {
	_ = p.gate.Close()
	_ = unix.Close(p.descriptor)
}
