package poller

import (
	"os"

	"golang.org/x/sys/unix"
)

// Poller reports edge-triggered readiness of sockets. Its methods are documented in poller_linux.go.
type Poller struct {
	pollClock
	descriptor int
	events     [maxEventCount]unix.Kevent_t
}

func New() (*Poller, error) {
	descriptor, err := unix.Kqueue()
	if err != nil {
		return nil, os.NewSyscallError("kqueue", err)
	}
	p := &Poller{descriptor: descriptor}
	// The identifier of the interrupt is the descriptor of the queue, which no socket can have.
	interrupt := unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_USER, Flags: unix.EV_ADD | unix.EV_CLEAR}
	if err := p.applyChanges(interrupt); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *Poller) applyChanges(changes ...unix.Kevent_t) error {
	_, err := unix.Kevent(p.descriptor, changes, nil, nil)
	return os.NewSyscallError("kevent", err)
}

func (p *Poller) AddSocket(descriptor int) error {
	return p.applyChanges(
		unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD | unix.EV_CLEAR},
		unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_WRITE, Flags: unix.EV_ADD | unix.EV_CLEAR})
}

func (p *Poller) Poll(shouldWait bool) int {
	timeout := &unix.Timespec{}
	if shouldWait {
		if eventCount := p.Poll(false); eventCount > 0 { // An empty poll advances the pollClock.
			return eventCount
		}
		timeout = nil
	}
	startTime := readWallClock()
	eventCount, _ := unix.Kevent(p.descriptor, nil, p.events[:], timeout) // After EINTR, the caller polls again.
	p.recordPoll(startTime, eventCount)
	return max(eventCount, 0)
}

func (p *Poller) GetEvent(index int) (descriptor int, events Events) {
	event := &p.events[index]
	if event.Filter == unix.EVFILT_READ {
		events |= Readable
	}
	if event.Flags&unix.EV_OOBAND != 0 {
		events |= UrgentData
	}
	if event.Flags&unix.EV_EOF != 0 {
		events |= PeerClosed
	}
	return int(event.Ident), events
}

// SetWakeups does nothing, because an event wakes a thread only inside Poll.
func (p *Poller) SetWakeups(bool) {}

func (p *Poller) InterruptWait() {
	// It fails only after close.
	_ = p.applyChanges(unix.Kevent_t{Ident: uint64(p.descriptor), Filter: unix.EVFILT_USER, Fflags: unix.NOTE_TRIGGER})
}

func (p *Poller) Close() { _ = unix.Close(p.descriptor) }
