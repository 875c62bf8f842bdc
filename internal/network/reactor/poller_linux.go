package reactor

import (
"sync/atomic"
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

const (
	// maxEventCount is the number of events that one poll reports.
	maxEventCount = 128
	// notSocket replaces the descriptor in the other events.
	notSocket = -1
)

// poller reports edge-triggered readiness of sockets. Its epoll instance also has a timerfd and the owner's descriptor.
// It waits in the poller of the Go runtime, so that waiting occupies no thread.
type poller struct {
	descriptor int
	file       *os.File
	rawFile    syscall.RawConn
	events     [maxEventCount]unix.EpollEvent

	outer, eventfd int
 isHot atomic.Bool
	ownerDescriptor int
	isOwnerWatched  bool
	timerDescriptor int
	// armedDeadline is the last expiry that the timerfd was set to.
	armedDeadline time.Duration
}

// newPoller is called once, at the start of a process, and so leaves its descriptors open on failure.
func newPoller() (*poller, error) {
	descriptor, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	expiry := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: notSocket}
	err := errors.Join(epollErr, timerErr, unix.SetNonblock(descriptor, true),
		unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, timer, &expiry))
	if err != nil {
		return nil, os.NewSyscallError("epoll", err)
	}
	outer,_:=unix.EpollCreate1(unix.EPOLL_CLOEXEC); unix.SetNonblock(outer,true)
unix.EpollCtl(outer,unix.EPOLL_CTL_ADD,descriptor,&unix.EpollEvent{Events:unix.EPOLLIN})
ef,_:=unix.Eventfd(0,unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, ef, &expiry)
p := &poller{outer:outer,eventfd:ef,descriptor: descriptor, file: os.NewFile(uintptr(outer), "epoll"), timerDescriptor: timer}
	p.rawFile, err = p.file.SyscallConn()
	// Setting a deadline fails if the runtime cannot watch the file.
	return p, errors.Join(err, p.file.SetReadDeadline(time.Time{}))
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
		unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Fd: notSocket}))
}

// pollEvents passes the events of sockets to handle, and reports whether there are others. It makes a raw system call,
// because one that the scheduler accounts for wakes its monitor thread.
func (p *poller) pollEvents(handle func(descriptor int, events eventSet)) (hasOtherEvent bool) {
	eventCount, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor),
		uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	for _, event := range p.events[:max(int(eventCount), 0)] {
		if event.Fd == notSocket {
			hasOtherEvent = true
			continue
		}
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
		handle(int(event.Fd), events)
	}
	return hasOtherEvent || eventCount >= maxEventCount // A failure is a large unsigned count.
}

// waitForEvents calls check at once and after each event, until it returns true or interruptWait is called. deadline
// causes an event.
func (p *poller) waitForEvents(includesOwner bool, deadline time.Duration, check func(uintptr) (isFinished bool)) {
	if p.isOwnerWatched != includesOwner {
		p.isOwnerWatched = includesOwner
		event := unix.EpollEvent{Fd: notSocket}
		if includesOwner {
			event.Events = unix.EPOLLIN
		}
		// It fails only if the owner has closed its descriptor.
		_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_MOD, p.ownerDescriptor, &event)
	}
	p.armTimer(deadline)
if p.isHot.Load() {
 for !check(0) { fd:=unix.PollFd{Fd:int32(p.descriptor),Events:unix.POLLIN}; ts:=unix.NsecToTimespec(4e6)
  if n,_,_:=unix.RawSyscall6(unix.SYS_PPOLL,uintptr(unsafe.Pointer(&fd)),1,uintptr(unsafe.Pointer(&ts)),0,0,0); n!=1 {return} }
 return }
	if p.rawFile.Read(check) != nil {
		_ = p.file.SetReadDeadline(time.Time{}) // The file is never closed.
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
func (r *Reactor) SetHot(hot bool) { p:=r.poller
if p.isHot.Swap(hot)!=hot { e:=unix.EpollEvent{}; if !hot {e.Events=unix.EPOLLIN}; unix.EpollCtl(p.outer,unix.EPOLL_CTL_MOD,p.descriptor,&e) } }
func (p *poller) interruptWait() {
if p.isHot.Load() { one:=uint64(1); unix.RawSyscall(unix.SYS_WRITE,uintptr(p.eventfd),uintptr(unsafe.Pointer(&one)),8); return }
	_ = p.file.SetReadDeadline(time.Unix(1, 0)) // The file is never closed.
}
