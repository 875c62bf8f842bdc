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
// sends full segments while that buffer has more, so a sender that its link limits delivers multiples of the MSS. The
// edge of the receive window causes single short segments. Two in a row, or silence, show that the buffer was empty.
type saturationDetector struct {
	// These fields describe the last sample with new input. Only turns use them.
	receivedBytes uint64
	wasShort      bool
	// endTime is the time from which silence shows an empty buffer, or 0 if the last segments have shown it.
	endTime atomic.Int64
}

func (d *saturationDetector) getEndTime() time.Duration { return time.Duration(d.endTime.Load()) }

// needsSample reports whether a read of byteCount bytes can change the result. TLS returns 0 for a part of a record.
func (d *saturationDetector) needsSample(byteCount int) bool {
	return byteCount >= minFullSegmentBytes || byteCount == 0 || d.getEndTime() != 0
}

func (d *saturationDetector) recordSample(sample segmentCounters, now time.Duration) {
	addedBytes := sample.receivedBytes - d.receivedBytes
	if addedBytes == 0 {
		return
	}
	isMultipleOf := func(mss uint64) bool { return mss != 0 && addedBytes%mss == 0 }
	isShort := !isMultipleOf(sample.sendMSS) && !isMultipleOf(sample.advertisedMSS)
	switch {
	case !isShort:
		d.endTime.Store(int64(now + catchUpTime))
	case d.wasShort:
		d.endTime.Store(0)
	case d.getEndTime() != 0:
		d.endTime.Store(int64(now + maxSegmentInterval))
	}
	d.receivedBytes, d.wasShort = sample.receivedBytes, isShort
}
