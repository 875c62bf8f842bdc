package gateway

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// pauseDetector counts the periods of over maxWriteDelay in which the process did not run (R24). It uses only the
// monotonic clock, so a step of the wall clock is not a pause.
type pauseDetector struct {
	mutex        sync.Mutex // mutex serializes the updates of the other fields.
	lastRunTime  atomic.Int64
	pauseCount   atomic.Uint64
	minPauseTime time.Duration // minPauseTime is maxWriteDelay, except in tests.
}

// observeTime returns the current time and the number of pauses before it. Every caller checks for a pause itself,
// because it may run before the heartbeat when the process resumes.
func (d *pauseDetector) observeTime() (now time.Duration, pauseCount uint64) {
	now = platform.System{}.Now()
	if now-time.Duration(d.lastRunTime.Load()) > heartbeatInterval/2 {
		d.recordRun(now)
	}
	return now, d.pauseCount.Load()
}

func (d *pauseDetector) recordRun(now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	lastRunTime := time.Duration(d.lastRunTime.Load())
	if lastRunTime != 0 && now-lastRunTime > d.minPauseTime {
		d.pauseCount.Add(1)
	}
	d.lastRunTime.Store(int64(max(now, lastRunTime)))
}

// runHeartbeat keeps idle time from counting as a pause until ctx ends. It calls handleHeartbeat at each
// heartbeatInterval, and handlePause after each pause. The interval counts as part of the age of a command that
// reaches an idle gateway, so it is shorter if timeout is short.
func (d *pauseDetector) runHeartbeat(ctx context.Context, timeout time.Duration, handleHeartbeat, handlePause func()) {
	ticker := time.NewTicker(min(heartbeatInterval, max(timeout/minHeartbeatsPerTimeout, maxPollDelay)))
	defer ticker.Stop()
	var handledCount uint64
	for {
		if _, pauseCount := d.observeTime(); pauseCount != handledCount {
			handledCount = pauseCount
			handlePause()
		}
		handleHeartbeat()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// handshakeSocket records that the process runs at each step of a TLS handshake. Thousands of simultaneous handshakes
// can keep the heartbeat from running, which is not a pause.
type handshakeSocket struct {
	net.Conn
	pauses *pauseDetector
}

func (s handshakeSocket) Read(buffer []byte) (int, error) {
	defer s.pauses.observeTime()
	return s.Conn.Read(buffer)
}
