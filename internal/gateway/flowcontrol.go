package gateway

import "time"

// flowControlPeriod is a period in which input may come from the client's send buffer, because the gateway has found a
// receive window that may have been full (R24). Such input was sent before it arrived, and may precede a close.
//
// The period lasts for as long after the read as the input had waited before it. A sender that needs longer to empty
// its buffer is delayed by its link more than by the gateway.
type flowControlPeriod struct {
	// start bounds the arrival of the input that filled the window. The later input may have been sent at that time.
	start     arrivalInterval
	endTime   uint64 // endTime is in Unix microseconds.
	isOverdue bool   // isOverdue is true if some input waited for over maxWriteDelay.
	// If the sender keeps filling the window, start advances to nextStart in the first turn after advanceTime.
	nextStart   arrivalInterval
	advanceTime time.Duration
}

func (p *flowControlPeriod) includesTime(arrivalTime uint64) bool {
	return p.start.latestTime <= arrivalTime && arrivalTime <= p.endTime
}

// recordFullWindow starts or extends the period for input that has waited for delay.
func (p *flowControlPeriod) recordFullWindow(arrival arrivalInterval, delay time.Duration, clock *turnClock) {
	advanceTime := clock.now + min(maxWriteDelay, clock.getMaxDeferralTime())
	switch isDue := clock.now > p.advanceTime; {
	case !p.includesTime(arrival.latestTime), isDue && p.isOverdue:
		*p = flowControlPeriod{start: arrival, nextStart: arrival, advanceTime: advanceTime}
	case isDue:
		p.start, p.nextStart, p.advanceTime = p.nextStart, arrival, advanceTime
	}
	duration := min(max(delay, minDeferralTime), clock.getMaxReadDelay())
	p.endTime = max(p.endTime, arrival.latestTime+toMicroseconds(delay+duration))
	if delay > maxWriteDelay && !p.isOverdue {
		p.isOverdue, p.advanceTime = true, clock.now+duration
	}
}

// inputOrigin tells whether the gateway may have kept some input in the client's send buffer.
type inputOrigin struct {
	// blockedTime is the start of that delay in Unix microseconds, or 0. If the client closes, it is the latest time
	// that is known to precede the close.
	blockedTime uint64
	// isOverdue is true if the delay may be too long for blockedTime to be the clock of a write.
	isOverdue bool
	// followsStall is true if the delay was over minStallTime, and the input arrived only after it.
	followsStall bool
	// isBehindBacklog is true if the start of the delay is unknown.
	isBehindBacklog bool
}
