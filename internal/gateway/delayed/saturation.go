package delayed

import (
	"bytes"
	"sync/atomic"
	"time"
)

// SegmentCounters is what the kernel reports about the input of a TCP socket. An unknown value is 0.
type SegmentCounters struct {
	ReceivedBytes uint64
	// A full segment has one of these sizes: the gateway's own MSS, or the one that it has advertised.
	SendMSS, AdvertisedMSS uint64
	// ReceiveMSS is the size of the recent segments, which is lower on a path with a smaller MTU.
	ReceiveMSS uint64
	RoundTrip  time.Duration
}

// hasOnlyFullSegments reports whether the last addedBytes may consist of full segments. data is the result of their
// read. Commands of equal size also determine ReceiveMSS, but they end with a newline.
func (c SegmentCounters) hasOnlyFullSegments(addedBytes uint64, data []byte) bool {
	isMultipleOf := func(mss uint64) bool { return mss != 0 && addedBytes%mss == 0 }
	return isMultipleOf(c.SendMSS) || isMultipleOf(c.AdvertisedMSS) ||
		(c.ReceiveMSS <= maxEthernetSegmentBytes && isMultipleOf(c.ReceiveMSS) && !endsWithNewline(data))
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
	return b.precedingGap > minIdleGapFactor*b.maxGap+2*roundTrip+minLateReadTime &&
		b.byteCount <= max(initialWindowBytes, 2*previousBytes)
}

// saturationDetector tells whether the client's send buffer may hold data because its link is slow. A wait of a fixed
// length would not do:
//  1. The gateway stalls while a client sends SET a old, and then 2 MB more, at 20 Mbit/s.
//  2. The client closes, and completes SET a new elsewhere. Its FIN needs 800 ms.
//  3. SET a old finds the later write, waits for 100 ms, sees no close, and replaces it.
//
// TCP sends full segments while its buffer has more, so a sender that its link limits delivers multiples of the MSS,
// apart from a few segments at the edge of the receive window. An empty buffer shows as silence, as a series of reads
// with short segments, or as a short segment that ends an isolated burst.
type saturationDetector struct {
	// Only turns use these fields.
	receivedBytes      uint64        // receivedBytes is that of the last sample.
	inputTime          time.Duration // inputTime is the last read whose sample had new input.
	shortSampleCount   int           // shortSampleCount counts the last samples that each had a short segment.
	burst              inputBurst
	previousBurstBytes uint64

	// endTime is the time from which silence shows an empty buffer, or 0 if the last samples have shown it.
	endTime atomicTime
	// isPersistent is true if the saturation has outlasted the wait of a write, so that the next one need not wait.
	isPersistent atomic.Bool
}

// needsSample reports whether a read of byteCount bytes can change the result. TLS returns 0 for a part of a record.
func (d *saturationDetector) needsSample(byteCount int) bool {
	return byteCount >= minFullSegmentBytes || byteCount == 0 || d.endTime.load() != 0
}

// recordSample follows a read of data. A sample that covers a stall of the gateway is short if any of its segments
// was. The last ones may therefore be full if it is large, or ends within a command.
func (d *saturationDetector) recordSample(
	sample SegmentCounters, data []byte, coversStall bool, now, timeout time.Duration,
) {
	addedBytes := sample.ReceivedBytes - d.receivedBytes
	if addedBytes == 0 {
		return
	}
	if gap := now - d.inputTime; d.burst.byteCount == 0 && !coversStall {
		d.burst.precedingGap = gap
	} else {
		d.burst.maxGap = max(d.burst.maxGap, gap)
	}
	isWithinBurst := d.burst.byteCount > 0
	d.receivedBytes, d.inputTime, d.burst.byteCount = sample.ReceivedBytes, now, d.burst.byteCount+addedBytes
	if now >= d.endTime.load() && !coversStall {
		d.endSaturation()
	}

	idleTime := min(CatchUpTime, getMaxWaitTime(timeout)/2)
	if sample.hasOnlyFullSegments(addedBytes, data) {
		d.shortSampleCount = 0
		d.endTime.store(now + fullSegmentIdleFactor*idleTime)
		return
	}
	d.shortSampleCount++
	switch {
	case coversStall && (addedBytes >= MinReceiveWindowBytes || !endsWithNewline(data)):
		d.shortSampleCount = 0
		d.endTime.store(now + fullSegmentIdleFactor*idleTime)
	case now >= d.endTime.load(), d.shortSampleCount > maxShortSampleCount,
		isWithinBurst && d.burst.isIsolated(d.previousBurstBytes, sample.RoundTrip):
		d.endSaturation()
	default:
		d.endTime.store(now + idleTime)
	}
	d.burst, d.previousBurstBytes = inputBurst{}, d.burst.byteCount
}

func (d *saturationDetector) endSaturation() {
	d.isPersistent.Store(false)
	d.endTime.store(0)
}
