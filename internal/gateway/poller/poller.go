// Package poller reports which of a gateway's client sockets are ready, with one system call for all of them. It also
// tells since when their input may have waited (R24).
//
// Readiness is edge-triggered: a socket is reported once for each change, so its owner reads until it is empty. One
// goroutine polls. Any goroutine may call AddSocket and InterruptWait.
package poller

import "time"

// Events is a set of changes of a socket. It is empty if the socket has only become writable.
type Events = uint32

const (
	// Readable reports new input.
	Readable Events = 1 << iota
	// UrgentData reports that the peer has sent TCP urgent data.
	UrgentData
	// PeerClosed reports a FIN or a reset, even behind unread input.
	PeerClosed
)

// maxEventCount is the number of sockets that one poll reports.
const maxEventCount = 1024

// GetDescriptor returns a descriptor that is readable while Poll would return an event.
func (p *Poller) GetDescriptor() int { return p.descriptor }

// GetEmptyTime returns a time, in Unix microseconds, that precedes the arrival of the input that the last Poll has
// reported.
func (p *Poller) GetEmptyTime() uint64 { return p.emptyTime }

// pollClock bounds the arrival of the input that a poll reports. The start of the previous poll would not do: if that
// one failed or returned maxEventCount events, it may have left older ones unreported.
type pollClock struct {
	// emptyTime precedes the arrival of the input that the latest poll has reported.
	emptyTime uint64
	// completePollTime is the start of the latest poll that has reported all pending events.
	completePollTime uint64
}

// recordPoll follows each poll. eventCount is negative if the poll failed.
func (c *pollClock) recordPoll(startTime uint64, eventCount int) {
	c.emptyTime = c.completePollTime
	if 0 <= eventCount && eventCount < maxEventCount {
		c.completePollTime = startTime
	}
}

func readWallClock() uint64 { return uint64(time.Now().UnixMicro()) }
