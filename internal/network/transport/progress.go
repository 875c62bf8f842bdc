package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/platform"
)

const (
	// minMeteredFrameBytes is the size from which the arrival of a part of a frame counts as progress.
	minMeteredFrameBytes = 16 << 10
	// minProgressBytes exceeds the barriers and probes that the kernel of a paused process keeps acknowledging.
	minProgressBytes = 1 << 10
)

// progressMeter tells a slow transmission from one that has stopped.
type progressMeter struct {
	// progressTime is the last time at which a part of a frame was known to be transmitted, or 0.
	progressTime atomic.Int64
	// writtenBytes counts the bytes that were passed to the stream. It is positive only after conn.establish.
	writtenBytes atomic.Int64

	// isMeasuringReceiver is set while conn.measureReceiver has a timer. Only that timer uses wasReceiverLate.
	isMeasuringReceiver atomic.Bool
	wasReceiverLate     bool

	// mutex guards sample, which is the result of the last call of MeasureStall.
	mutex  sync.Mutex
	sample outputSample
}

type outputSample struct {
	time                                   time.Duration
	acknowledgedBytes, unacknowledgedBytes int64
}

func (m *progressMeter) recordProgress(progressTime time.Duration) {
	m.progressTime.Store(max(m.progressTime.Load(), int64(progressTime)))
}

// MeasureStall implements platform.MeteredConn. The output counts as having progressed at the previous call, which is
// the earliest possible time.
func (c *conn) MeasureStall() time.Duration {
	meter := &c.progress
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	previous, current := meter.sample, c.sampleOutput()
	meter.sample = current
	if min(previous.unacknowledgedBytes, current.unacknowledgedBytes) > 0 &&
		current.acknowledgedBytes-previous.acknowledgedBytes >= minProgressBytes {
		meter.recordProgress(previous.time)
	}
	if progressTime := meter.progressTime.Load(); progressTime != 0 {
		return max(current.time-time.Duration(progressTime), 0)
	}
	return platform.NoTimeout
}

// measureReceiver finds out whether the first writtenBytes of the output arrive within outputCheckInterval. The kernel
// accepts megabytes for a slow link too, so the end of a write shows nothing.
func (c *conn) measureReceiver(writtenBytes int64) {
	if !c.progress.isMeasuringReceiver.Swap(true) {
		c.queue.speed.CompareAndSwap(speedUnknown, speedSlow)
		time.AfterFunc(outputCheckInterval, func() { c.checkAcknowledgment(writtenBytes, speedFast) })
	}
}

// checkAcknowledgment sets speed once the first writtenBytes have arrived. One late write may be due to a brief fault,
// so only the second in a row leaves the receiver slow: it could then be refused the write that would show its speed.
func (c *conn) checkAcknowledgment(writtenBytes int64, speed receiverSpeed) {
	meter := &c.progress
	if c.sampleOutput().acknowledgedBytes >= writtenBytes {
		meter.wasReceiverLate = speed != speedFast
		c.queue.speed.Store(speed)
		meter.isMeasuringReceiver.Store(false)
	} else if c.lifetime.Err() == nil {
		c.queue.speed.Store(speedSlow)
		speed = speedUnknown
		if meter.wasReceiverLate {
			speed = speedSlow
		}
		time.AfterFunc(outputCheckInterval, func() { c.checkAcknowledgment(writtenBytes, speed) })
	}
}

func (c *conn) sampleOutput() outputSample {
	sample, writtenBytes := outputSample{time: platform.System{}.Now()}, c.progress.writtenBytes.Load()
	if writtenBytes > 0 {
		_ = c.raw.Control(func(descriptor uintptr) { // It fails only after Close.
			byteCount, _ := rawsocket.CountUnacknowledgedBytes(descriptor) // A failed socket has no output.
			sample.unacknowledgedBytes = int64(byteCount + c.stream.BacklogBytes())
		})
		sample.acknowledgedBytes = writtenBytes - sample.unacknowledgedBytes
	}
	return sample
}
