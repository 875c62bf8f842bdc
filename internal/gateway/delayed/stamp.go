package delayed

import "time"

// Stamp holds the times of commands that were parsed together.
type Stamp struct {
	Age
	// InvocationTime is the clock of R2. Check.SelectClock may lower it for a SET or DEL.
	InvocationTime uint64
	// InputDelay is the time from the arrival of the input to ParseTime.
	InputDelay time.Duration
	origin     inputOrigin
}

// Age is the part of a Stamp that decides whether a write is too old. Writes with equal Ages can share a Check.
type Age struct {
	Sent      Bound
	InputTime time.Duration // InputTime is the turn that read the input from the socket.
	ParseTime time.Duration // ParseTime is the turn that passed it to the parser.
}

// SetStamp sets stamp for the next commands of the input that has timing, which the parser took at parseTime.
//
// Unless the wall clock was set back, InvocationTime increases with each call, although a long pipeline can have one
// arrival time. Its third write of a name would otherwise find the counter of its second above its own time.
func (t *Tracker) SetStamp(stamp *Stamp, timing *Timing, parseTime time.Duration) {
	arrivalTime := timing.arrival.latestTime
	t.invocationTime = min(max(arrivalTime, t.invocationTime+1), arrivalTime+toMicroseconds(MaxWriteDelay))
	stamp.Sent = Bound{EarliestTime: timing.arrival.earliestTime, PauseCount: t.paused.pauseCount}
	stamp.InputTime, stamp.ParseTime = timing.InputTime, parseTime
	stamp.InvocationTime, stamp.origin = t.invocationTime, timing.origin
	stamp.InputDelay = time.Duration(t.monitor.readWallClock()-arrivalTime)*time.Microsecond - (t.now - parseTime)
}
