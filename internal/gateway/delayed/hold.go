package delayed

// A query does not find a newer write that is still being stored, so no Check can protect that write. The rules in this
// file keep input from the parser instead, until the newer write is visible or the close has arrived.
//
// A close can arrive only while the caller reads ahead of its parser. Each method therefore takes canReadAhead, which
// reports whether the caller has the memory to do so.

// IsBehindBacklog reports whether the input arrived during a backlog. HoldsInput is false for any other input.
func (t *Timing) IsBehindBacklog() bool { return t.origin.isBehindBacklog }

// HoldsInput reports whether the parser has to wait before it takes the queued input that has timing. The result can
// change by time alone. Without the wait:
//  1. SET a old is behind a backlog. The client closes, and starts SET a new elsewhere.
//  2. SET a old arrives, and so gets a higher clock than SET a new.
//  3. Its query precedes the store of SET a new, and finds no later write.
//
// The input first waits for a close that may be crossing the link. Once the client has closed, it waits until every
// write that began before its arrival is visible or has timed out.
func (t *Tracker) HoldsInput(timing *Timing, canReadAhead func() bool) bool {
	if !timing.origin.isBehindBacklog || t.paused.isActive {
		return false
	}
	return t.mayPrecedeClose(timing, canReadAhead) ||
		(t.isClosed.Load() && t.now-timing.InputTime < min(t.monitor.timeout, MaxInFlightTime))
}

// HoldsWrite reports whether the parser has to wait before it takes a plain write from the input that has timing. The
// result can change by time alone. Other commands need not wait. Without the wait:
//  1. The gateway stalls, and SET a old stays in the client's send buffer.
//  2. The client closes, and starts SET a new elsewhere.
//  3. SET a old arrives, but a slow link delays the FIN. The client looks connected, so the write has its arrival as
//     its clock, and outranks SET a new. After the FIN, Check.SelectClock gives it the start of the stall.
func (t *Tracker) HoldsWrite(timing *Timing, canReadAhead func() bool) bool {
	return timing.origin.followsStall && !t.paused.isActive && t.mayPrecedeClose(timing, canReadAhead)
}

// mayPrecedeClose reports whether a close that preceded the arrival of the input may still be crossing the link.
func (t *Tracker) mayPrecedeClose(timing *Timing, canReadAhead func() bool) bool {
	return !t.isClosed.Load() && canReadAhead() &&
		t.now < min(t.saturation.endTime.load(), timing.InputTime+t.monitor.timeout/2)
}

// RecordHeldWrite is called in each turn in which HoldsWrite keeps a command from the parser.
func (t *Tracker) RecordHeldWrite() { t.lastWaitTime.store(t.now) }
