package delayed

import "time"

// flowControlPeriod is a period in which input may come from the client's send buffer, because the gateway has found a
// receive window that may have been full. Such input counts as sent when the window filled. Otherwise:
//  1. The gateway does not read for 100 ms. A pipeline fills the window, and its SET a old stays in the send buffer.
//  2. The client times out, closes, and completes SET a new elsewhere.
//  3. The gateway reads, and SET a old arrives with a new timestamp, by which it is the newer write.
//
// The period lasts for as long after the read as the input had waited before it. A sender that needs longer to empty
// its buffer is delayed by its link more than by the gateway.
type flowControlPeriod struct {
	// start bounds the arrival of the input that filled the window.
	start     arrivalInterval
	endTime   uint64
	isOverdue bool // isOverdue is true if some input waited for over MaxWriteDelay.
	// If the sender keeps filling the window, start advances to nextStart in the first turn after advanceTime. Its
	// writes would otherwise become arbitrarily old.
	nextStart   arrivalInterval
	advanceTime time.Duration
}

func (p *flowControlPeriod) includesTime(arrivalTime uint64) bool {
	return p.start.latestTime <= arrivalTime && arrivalTime <= p.endTime
}

// recordFullWindow starts or extends the period for input that has waited for delay.
func (p *flowControlPeriod) recordFullWindow(arrival arrivalInterval, delay, now, timeout time.Duration) {
	advanceTime := now + min(MaxWriteDelay, getMaxWaitTime(timeout))
	switch isDue := now > p.advanceTime; {
	case !p.includesTime(arrival.latestTime), isDue && p.isOverdue:
		*p = flowControlPeriod{start: arrival, nextStart: arrival, advanceTime: advanceTime}
	case isDue:
		p.start, p.nextStart, p.advanceTime = p.nextStart, arrival, advanceTime
	}
	duration := min(max(delay, minLateReadTime), getMaxReadDelay(timeout))
	p.endTime = max(p.endTime, arrival.latestTime+toMicroseconds(delay+duration))
	if delay > MaxWriteDelay && !p.isOverdue {
		p.isOverdue, p.advanceTime = true, now+duration
	}
}

// RecordFullWindow reports that a read has found MinReceiveWindowBytes, behind which the sender may have been blocked.
// The caller reads that much first, and passes the kernel's timestamp of it as arrivalTime: the rest may have been sent
// after the read began. It then completes the read, and calls RecordRead for the whole.
func (t *Tracker) RecordFullWindow(arrivalTime uint64) {
	readTime, timeout := t.monitor.readWallClock(), t.monitor.timeout
	t.emptyTime = min(t.emptyTime, arrivalTime) // The wall clock may have been set back.
	delay := time.Duration(readTime-min(arrivalTime, readTime)) * time.Microsecond
	arrival := arrivalInterval{earliestTime: t.emptyTime, latestTime: arrivalTime}
	t.flowControl.recordFullWindow(arrival, delay, t.now, timeout)
	if delay <= minLateReadTime || t.hasBacklog.Load() {
		return
	}
	endTime := t.monitor.clock.Now() + min(delay, getMaxWaitTime(timeout))
	t.lateInputEndTime.extendTo(endTime)
	if delay > minStallTime {
		if !t.hasRecentStall() {
			t.stallEndTime = readTime
		}
		t.stalledInputEndTime.extendTo(endTime)
	}
	if delay > getMaxReadDelay(timeout) {
		t.StartBacklog(arrivalTime) // The sender may need longer to catch up than its writes can wait.
	}
}

// backlog is a period in which the sender may be blocked for longer than a write can wait. Until the sender has caught
// up, all input counts as sent at the start of the backlog, and the client as one that may have closed. Otherwise:
//  1. A pipeline waits for an unavailable group, and the gateway stops reading. SET a old stays in the send buffer.
//  2. The client times out, closes, and completes SET a new elsewhere. Its FIN is behind the rest of the pipeline.
//  3. The gateway reads again. SET a old looks like a new command of a connected client.
type backlog struct {
	startTime uint64
	meter     backlogMeter
	// Input cannot have been sent before the input that precedes it by maxDelayedBytes arrived. checkpointTime is such
	// an arrival, and checkpointBytes have been read since.
	checkpointTime  uint64
	checkpointBytes int
}

// StartBacklog reports that the caller leaves input in the socket. arrivalTime is the kernel's timestamp of the last
// read. If there already is a backlog, the wait for the sender starts again.
func (t *Tracker) StartBacklog(arrivalTime uint64) {
	if !t.hasBacklog.Swap(true) {
		t.backlog = backlog{startTime: t.emptyTime, checkpointTime: arrivalTime}
		if t.flowControl.includesTime(arrivalTime) {
			t.backlog.startTime = min(t.emptyTime, t.flowControl.start.earliestTime)
		}
	}
	t.backlog.meter = newBacklogMeter()
}

// advanceStart follows a read of byteCount bytes. Without it, a bulk load that never catches up would be refused
// forever a name that another client wrote once.
func (b *backlog) advanceStart(byteCount int, arrivalTime uint64) {
	b.startTime = min(b.startTime, arrivalTime) // The wall clock may have been set back.
	b.checkpointBytes += byteCount
	if b.checkpointBytes > maxDelayedBytes {
		b.startTime, b.checkpointTime, b.checkpointBytes = b.checkpointTime, arrivalTime, 0
	}
}
