package delayed

import "time"

// Bound is the earliest moment at which a client may have sent some input.
type Bound struct {
	EarliestTime uint64
	PauseCount   uint64 // PauseCount is the number of pauses of the process that cannot have delayed the input.
}

// arrivalInterval bounds the arrival of some input from both sides. The kernel's timestamp is only the upper bound,
// because Linux gives coalesced segments the timestamp of the last one:
//  1. SET a old arrives, and stays unread.
//  2. Another connection completes SET a new.
//  3. More input or the FIN arrives, and renews the timestamp. By that time, the newer write would be an earlier one.
type arrivalInterval struct {
	earliestTime, latestTime uint64
}

// inputOrigin tells whether the gateway may have kept some input in the client's send buffer.
type inputOrigin struct {
	// blockedTime is the start of that delay, or 0. If the client closes, it is the latest time that is known to
	// precede the close.
	blockedTime uint64
	// isOverdue is true if the delay may be too long for blockedTime to be the clock of a write.
	isOverdue bool
	// followsStall is true if the delay was over minStallTime, and the input arrived only after it.
	followsStall bool
	// isBehindBacklog is true if the start of the delay is unknown.
	isBehindBacklog bool
}

// Timing tells when some consecutive input was sent and read.
type Timing struct {
	InputTime time.Duration // InputTime is the turn that read the first byte from the socket.
	arrival   arrivalInterval
	origin    inputOrigin
}

// TryExtend makes t also cover the input that follows it, or returns false if the two need separate Timings.
func (t *Timing) TryExtend(next *Timing) bool {
	if t.origin != next.origin {
		return false
	}
	t.arrival = arrivalInterval{
		earliestTime: min(t.arrival.earliestTime, next.arrival.earliestTime), latestTime: next.arrival.latestTime,
	}
	return true
}

// RecordEmptySocket reports that all unread input arrived after emptyTime, as a poll without an event shows.
func (t *Tracker) RecordEmptySocket(emptyTime uint64) { t.emptyTime = max(t.emptyTime, emptyTime) }

// RecordRead follows each read of the socket, also one without data. arrivalTime is the kernel's timestamp of the last
// byte, and isDrained is true if the read has emptied the socket.
func (t *Tracker) RecordRead(data []byte, arrivalTime uint64, isDrained bool) Timing {
	timing := Timing{InputTime: t.now}
	if t.saturation.needsSample(len(data)) {
		t.sampleSaturation(data)
	}
	if len(data) > 0 {
		timing.arrival, timing.origin = t.recordArrival(len(data), arrivalTime, isDrained)
	}
	if t.hasBacklog.Load() {
		t.backlog.meter.recordRead(len(data), isDrained, t.now)
		t.hasBacklog.Store(!t.backlog.meter.hasCaughtUp(t.socket.ReadSegmentCounters().RoundTrip))
	}
	return timing
}

func (t *Tracker) recordArrival(byteCount int, arrivalTime uint64, isDrained bool) (arrivalInterval, inputOrigin) {
	t.emptyTime = min(t.emptyTime, arrivalTime) // The wall clock may have been set back.
	arrival := arrivalInterval{earliestTime: t.emptyTime, latestTime: arrivalTime}
	var origin inputOrigin
	switch {
	case t.hasBacklog.Load():
		t.backlog.advanceStart(byteCount, arrivalTime)
		arrival.earliestTime, origin.isBehindBacklog = min(t.backlog.startTime, arrivalTime), true
	case t.flowControl.includesTime(arrivalTime):
		arrival.earliestTime = min(t.flowControl.start.earliestTime, t.emptyTime)
		if t.flowControl.start.latestTime < arrivalTime {
			origin = inputOrigin{blockedTime: t.flowControl.start.latestTime, isOverdue: t.flowControl.isOverdue}
			origin.followsStall = t.hasRecentStall() && t.stallEndTime != 0 && arrivalTime > t.stallEndTime
		}
	}
	if isDrained {
		t.emptyTime = arrivalTime
	}
	return arrival, origin
}

// sampleSaturation follows a read of data. If input kept arriving during a stall, its timestamp is recent, so only
// emptyTime shows that stall. An idle gateway leaves emptyTime up to HeartbeatInterval behind.
func (t *Tracker) sampleSaturation(data []byte) {
	coversStall := len(data) > 0 &&
		t.monitor.readWallClock() > t.emptyTime+toMicroseconds(HeartbeatInterval+minStallTime)
	t.saturation.recordSample(t.socket.ReadSegmentCounters(), data, coversStall, t.now, t.monitor.timeout)
	if coversStall {
		t.stalledInputEndTime.extendTo(t.now + 1) // The input of this turn is late.
	}
}

func (t *Tracker) hasRecentStall() bool { return t.now < t.stalledInputEndTime.load() }
