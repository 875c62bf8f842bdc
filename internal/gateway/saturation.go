package gateway

import (
	"sync/atomic"
	"time"
)

// segmentCounters is what the kernel reports about the input of a TCP socket.
type segmentCounters struct {
	receivedBytes uint64
	// A full segment has one of these sizes: the gateway's own MSS, or the one that it has advertised.
	sendMSS, advertisedMSS uint64
}

// saturationDetector tells whether the client's send buffer may hold data, behind which a FIN would wait (R24). TCP
// sends full segments while that buffer has more, so a sender that its link limits delivers multiples of the MSS, apart
// from a few segments at the edge of the receive window. Silence, or a run of other sizes, shows an empty buffer.
type saturationDetector struct {
	// Only turns use these fields.
	receivedBytes    uint64 // receivedBytes is that of the last sample.
	shortSampleCount int    // shortSampleCount counts the last samples that each had a short segment.
	// endTime is the time from which silence shows an empty buffer, or 0 if the last samples have shown it.
	endTime atomic.Int64
}

func (d *saturationDetector) getEndTime() time.Duration { return time.Duration(d.endTime.Load()) }

// needsSample reports whether a read of byteCount bytes can change the result. TLS returns 0 for a part of a record.
func (d *saturationDetector) needsSample(byteCount int) bool {
	return byteCount >= minFullSegmentBytes || byteCount == 0 || d.getEndTime() != 0
}

// recordSample follows a read. A large sample that covers a stall of the gateway is short if any of its segments was,
// so it does not describe the last ones.
func (d *saturationDetector) recordSample(sample segmentCounters, coversStall bool, clock *turnClock) {
	addedBytes := sample.receivedBytes - d.receivedBytes
	d.receivedBytes = sample.receivedBytes
	isMultipleOf := func(mss uint64) bool { return mss != 0 && addedBytes%mss == 0 }
	idleTime := min(catchUpTime, clock.getMaxDeferralTime()/2)
	switch {
	case addedBytes == 0:
		return
	case isMultipleOf(sample.sendMSS), isMultipleOf(sample.advertisedMSS):
		d.shortSampleCount, idleTime = 0, fullSegmentIdleFactor*idleTime
	case coversStall && addedBytes >= minReceiveWindowBytes:
		d.shortSampleCount = 0
	case d.getEndTime() == 0 || d.shortSampleCount == maxShortSampleCount:
		d.endTime.Store(0)
		return
	default:
		d.shortSampleCount++
	}
	d.endTime.Store(int64(clock.now + idleTime))
}
