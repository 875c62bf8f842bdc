package delayed

import "time"

// WaitQueue holds the writes of one connection whose verdict was Wait, until a close could have arrived. Only the
// turns of that connection may use it. Its zero value is empty.
//
// The wait follows the write's query, and the next attempt keeps the counter of that query. If the write waited first,
// its query would find the writes that others make during the wait, and it would outrank them.
//
// Invariant: a late write replaces a later one only once the client's send buffer has been empty. That also holds for
// the writes that are queued behind a waiting one, so the wait lets none of them pass a close.
type WaitQueue[Write any] struct {
	entries []waitEntry[Write] // entries is in the order of the end times.
}

type waitEntry[Write any] struct {
	write Write
	closeWait
}

// closeWait is the wait of one write.
type closeWait struct {
	inputTime time.Duration
	// endTime is 0 until the end of the turn that has added the write, because that turn may yet read the socket.
	endTime, maxEndTime time.Duration
}

// Add appends a write on which check has decided.
func (q *WaitQueue[Write]) Add(check *Check, write Write) {
	t := check.tracker
	wait := closeWait{inputTime: check.InputTime, maxEndTime: t.now + getMaxWaitTime(t.monitor.timeout)}
	q.entries = append(q.entries, waitEntry[Write]{write: write, closeWait: wait})
}

// IsEmpty reports whether no write waits.
func (q *WaitQueue[Write]) IsEmpty() bool { return len(q.entries) == 0 }

// TakeNext removes and returns the first write if its wait has ended. Otherwise it returns nil, and the time by which
// the connection needs another turn. Each turn calls it after its reads, until it returns nil or q is empty.
func (q *WaitQueue[Write]) TakeNext(t *Tracker) (write *Write, turnTime time.Duration) {
	for index := len(q.entries) - 1; index >= 0 && q.entries[index].endTime == 0; index-- {
		q.entries[index].endTime = max(t.lateInputEndTime.load(), t.now)
	}
	first := &q.entries[0]
	if !t.isClosed.Load() {
		if endTime := t.continueWait(&first.closeWait); endTime > t.now {
			return nil, endTime
		}
	}
	q.entries = q.entries[1:]
	if len(q.entries) == 0 {
		q.entries = nil
	}
	return &first.write, 0
}

// continueWait returns the time at which wait ends, as far as is known. The write waits for the input that the socket
// had held back when the wait began. Only a further stall prolongs that, because late reads may never end. A late write
// then waits for a saturated link, for up to half of its timeout in all, after which a later write refuses it.
func (t *Tracker) continueWait(wait *closeWait) (endTime time.Duration) {
	endTime = min(max(wait.endTime, t.stalledInputEndTime.load()), wait.maxEndTime)
	isCloseHidden := t.mayLinkHideClose(wait.inputTime, t.now)
	if isCloseHidden && endTime <= t.now {
		endTime = min(max(t.saturation.endTime.load(), t.now+MaxPollDelay),
			wait.maxEndTime+getMaxWaitTime(t.monitor.timeout))
	}
	if endTime > t.now {
		t.lastWaitTime.store(t.now)
	} else if isCloseHidden {
		t.saturation.isPersistent.Store(true)
	}
	return endTime
}
