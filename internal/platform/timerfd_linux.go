package platform

import (
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxPolledTimeout is the timeout above which a Go timer is rare enough to cost nothing.
const maxPolledTimeout = 100 * time.Millisecond

// NewPolledSystem returns a System whose short timeouts use one timerfd per process instead of Go timers. It suits a
// process that is mostly idle and cancels most of its timeouts. A Go timer wakes such a process even after it has been
// stopped, and wakes the monitor thread of the runtime too (journal/commit-rule.md).
var NewPolledSystem = sync.OnceValues(func() (Runtime, error) { return startPolledSystem(false) })

// NewPreciseSystem is NewPolledSystem for a busy process whose timers must not be late by the millisecond to which Go
// rounds them. Its tasks resume most canceled waits, so it leaves the timerfd armed, which saves 16 us each time on a
// virtual machine.
var NewPreciseSystem = sync.OnceValues(func() (Runtime, error) { return startPolledSystem(true) })

func startPolledSystem(staysArmed bool) (Runtime, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	events, err := os.NewFile(uintptr(descriptor), "timerfd").SyscallConn()
	if err != nil {
		return nil, err
	}
	yields, err := openYieldEvent()
	if err != nil {
		return nil, err
	}
	system := &polledSystem{descriptor: descriptor, staysArmed: staysArmed, yields: yields, armedDeadline: NoTimeout}
	go func() {
		// The poller is edge-triggered and every expiry raises an edge, so the timerfd is never read. It is never
		// closed either, so Read does not return.
		panic(events.Read(func(uintptr) bool {
			system.expireWaiters()
			return false
		}))
	}()
	return system, nil
}

type polledSystem struct {
	System
	descriptor int
	staysArmed bool
	yields     syscall.RawConn

	mutex sync.Mutex
	// waiters is short: a node has a few tasks that wait at a time.
	waiters []*polledSignal
	// armedDeadline is the time at which the timerfd expires, or NoTimeout.
	armedDeadline time.Duration
}

type polledSignal struct {
	channelSignal
	system   *polledSystem
	deadline time.Duration
	expiries chan struct{}
}

func (p *polledSystem) NewSignal() Signal {
	return &polledSignal{channelSignal: channelSignal{notifications: make(chan struct{}, 1)}, system: p}
}

func (s *polledSignal) Wait(timeout time.Duration) bool {
	if timeout <= 0 || timeout > maxPolledTimeout {
		return s.channelSignal.Wait(timeout)
	}
	if s.expiries == nil {
		s.expiries = make(chan struct{}, 1)
	}
	s.system.addWaiter(s, timeout)
	select {
	case <-s.notifications:
		if !s.system.removeWaiter(s) {
			<-s.expiries
		}
		return true
	case <-s.expiries:
		return false
	}
}

func (p *polledSystem) addWaiter(waiter *polledSignal, timeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	waiter.deadline = p.Now() + timeout
	p.waiters = append(p.waiters, waiter)
	p.armTimer()
}

// removeWaiter returns false if waiter has expired already.
func (p *polledSystem) removeWaiter(waiter *polledSignal) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.waiters, waiter)
	if index < 0 {
		return false
	}
	p.waiters = slices.Delete(p.waiters, index, index+1)
	p.armTimer()
	return true
}

func (p *polledSystem) expireWaiters() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.Now()
	if p.armedDeadline <= now {
		p.armedDeadline = NoTimeout
	}
	p.waiters = slices.DeleteFunc(p.waiters, func(waiter *polledSignal) bool {
		if waiter.deadline <= now {
			waiter.expiries <- struct{}{}
			return true
		}
		return false
	})
	p.armTimer()
}

// armTimer sets the timerfd to the earliest deadline, or disarms it. The caller holds mutex.
func (p *polledSystem) armTimer() {
	deadline := NoTimeout
	for _, waiter := range p.waiters {
		deadline = min(deadline, waiter.deadline)
	}
	if deadline == p.armedDeadline || (p.staysArmed && deadline > p.armedDeadline-TimerSlack) {
		return
	}
	p.armedDeadline = deadline
	var setting unix.ItimerSpec
	if deadline != NoTimeout {
		setting.Value = unix.NsecToTimespec(int64(max(deadline-p.Now(), 1)))
	}
	_ = unix.TimerfdSettime(p.descriptor, 0, &setting, nil) // It fails only for invalid arguments.
}
