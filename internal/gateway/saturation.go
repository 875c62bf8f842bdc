package gateway

import (
	"bytes"
	"sync/atomic"
	"time"
)

// segmentCounters is what the kernel reports about the input of a TCP socket.
type segmentCounters struct {
	receivedBytes uint64
	// A full segment has one of these sizes: the gateway's own MSS, or the one that it has advertised.
	sendMSS, advertisedMSS uint64
	// receiveMSS is the size of the recent segments, which is lower on a path with a smaller MTU.
	receiveMSS uint64
	roundTrip  time.Duration
}

// hasOnlyFullSegments reports whether the last addedBytes may consist of full segments. data is the result of their
// read. Commands of equal size also determine receiveMSS, but they end with a newline.
func (c segmentCounters) hasOnlyFullSegments(addedBytes uint64, data []byte) bool {
	isMultipleOf := func(mss uint64) bool { return mss != 0 && addedBytes%mss == 0 }
	return isMultipleOf(c.sendMSS) || isMultipleOf(c.advertisedMSS) ||
		(c.receiveMSS <= maxEthernetSegmentBytes && isMultipleOf(c.receiveMSS) && !endsWithNewline(data))
}

func endsWithNewline(data []byte) bool { return bytes.HasSuffix(data, []byte{'\n'}) }

// inputBurst is the input from one read with a short segment to the next.
type inputBurst struct {
	byteCount uint64
	// precedingGap is the time between the previous burst and this one, and maxGap the longest one within it.
	precedingGap, maxGap time.Duration
}

// isIsolated reports whether the link was idle before b. A link that limits its sender has gaps of one length, and a
// full receive window causes a gap of one round trip. Such a window can also end a burst that is larger than usual.
func (b inputBurst) isIsolated(previousBytes uint64, roundTrip time.Duration) bool {
	return b.precedingGap > minIdleGapFactor*b.maxGap+2*roundTrip+minDeferralTime &&
		b.byteCount <= max(chunkBytes, 2*previousBytes)
}

// saturationDetector tells whether the client's send buffer may hold data, behind which a FIN would wait (R24). TCP
// sends full segments while that buffer has more, so a sender that its link limits delivers multiples of the MSS, apart
// from a few segments at the edge of the receive window. An empty buffer shows as silence, as a series of reads with
// short segments, or as a short segment that ends an isolated burst.
type saturationDetector struct {
	// Only turns use these fields.
	receivedBytes      uint64        // receivedBytes is that of the last sample.
	inputTime          time.Duration // inputTime is the last read whose sample had new input.
	shortSampleCount   int           // shortSampleCount counts the last samples that each had a short segment.
	burst              inputBurst
	previousBurstBytes uint64

	// endTime is the time from which silence shows an empty buffer, or 0 if the last samples have shown it.
	endTime atomic.Int64
	// isPersistent is true if the saturation has outlasted the wait of a write, so that the next one need not wait.
	isPersistent atomic.Bool
}

func (d *saturationDetector) getEndTime() time.Duration { return time.Duration(d.endTime.Load()) }

// needsSample reports whether a read of byteCount bytes can change the result. TLS returns 0 for a part of a record.
func (d *saturationDetector) needsSample(byteCount int) bool {
	return byteCount >= minFullSegmentBytes || byteCount == 0 || d.getEndTime() != 0
}

// recordSample follows a read of data. A sample that covers a stall of the gateway is short if any of its segments
// was. The last ones may therefore be full if it is large, or ends within a command.
func (d *saturationDetector) recordSample(sample segmentCounters, data []byte, coversStall bool, clock *turnClock) {
	addedBytes := sample.receivedBytes - d.receivedBytes
	if addedBytes == 0 {
		return
	}
	if gap := clock.now - d.inputTime; d.burst.byteCount == 0 && !coversStall {
		d.burst.precedingGap = gap
	} else {
		d.burst.maxGap = max(d.burst.maxGap, gap)
	}
	isWithinBurst := d.burst.byteCount > 0
	d.receivedBytes, d.inputTime, d.burst.byteCount = sample.receivedBytes, clock.now, d.burst.byteCount+addedBytes
	if clock.now >= d.getEndTime() && !coversStall {
		d.endSaturation()
	}

	idleTime := min(catchUpTime, clock.getMaxDeferralTime()/2)
	if sample.hasOnlyFullSegments(addedBytes, data) {
		d.shortSampleCount = 0
		d.endTime.Store(int64(clock.now + fullSegmentIdleFactor*idleTime))
		return
	}
	d.shortSampleCount++
	switch {
	case coversStall && (addedBytes >= minReceiveWindowBytes || !endsWithNewline(data)):
		d.shortSampleCount = 0
		d.endTime.Store(int64(clock.now + fullSegmentIdleFactor*idleTime))
	case clock.now >= d.getEndTime(), d.shortSampleCount > maxShortSampleCount,
		isWithinBurst && d.burst.isIsolated(d.previousBurstBytes, sample.roundTrip):
		d.endSaturation()
	default:
		d.endTime.Store(int64(clock.now + idleTime))
	}
	d.burst, d.previousBurstBytes = inputBurst{}, d.burst.byteCount
}

func (d *saturationDetector) endSaturation() {
	d.isPersistent.Store(false)
	d.endTime.Store(0)
}
