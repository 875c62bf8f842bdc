package delayed

import "time"

// A client that gives up on a command closes its connection. But a FIN cannot overtake data, so the gateway does not
// see it while the client's send buffer holds any. That happens in three ways:
//
//   - The gateway has read late, and the receive window was full (flowControlPeriod).
//   - The gateway has stopped reading (backlog).
//   - The client's link is saturated (saturationDetector).

// RecordClose follows the arrival of a FIN or a reset, and precedes the closing of the Socket. Any goroutine may call
// it.
func (t *Tracker) RecordClose() { t.isClosed.Store(true) }

// IsClosed reports whether the Tracker knows of a close. Any goroutine may call it.
func (t *Tracker) IsClosed() bool { return t.isClosed.Load() }

// checkClosed is IsClosed that also asks the kernel, because the connection may have had no turn since the FIN arrived.
func (t *Tracker) checkClosed(now time.Duration) bool {
	if !t.isClosed.Load() && now-t.lastPollTime.load() > closePollInterval {
		// If the Socket is closed concurrently, isClosed is true whatever this poll reports.
		if t.socket.PollClose() {
			t.isClosed.Store(true)
		}
		t.lastPollTime.store(now)
	}
	return t.isClosed.Load()
}

// mayWindowHideClose reports whether the receive window may be full, or was so recently that a FIN can still be behind
// the input that it held back.
func (t *Tracker) mayWindowHideClose(now time.Duration) bool {
	return t.socket.CountUnreadBytes() >= MinReceiveWindowBytes || now < t.lateInputEndTime.load()
}

// mayLinkHideClose reports whether the client's link may be holding back a FIN, and the gateway has delayed the input
// that it read at inputTime by over minStallTime.
//
// Input without such a delay is exempt. A bulk load keeps its link saturated for as long as it runs, and would
// otherwise be refused every name that it shares with another writer.
func (t *Tracker) mayLinkHideClose(inputTime, now time.Duration) bool {
	isLate := now-inputTime > minStallTime || inputTime < t.stalledInputEndTime.load()
	endTime := t.saturation.endTime.load()
	return isLate && endTime != 0 && (now < endTime || t.socket.CountUnreadBytes() > 0)
}
