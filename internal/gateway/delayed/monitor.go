package delayed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Clock is the part of platform.Runtime that tells the time.
type Clock interface {
	// Now returns the monotonic time, which is positive.
	Now() time.Duration
	// WallClock returns the time in Unix nanoseconds.
	WallClock() uint64
}

// Monitor holds what the connections of one gateway share: its pauses, and the versions that it has seen. Any goroutine
// may call its methods.
//
// A pause is a period in which the process did not run, as under SIGSTOP, in a frozen cgroup or in a suspended virtual
// machine. It is measured on the monotonic clock, so a step of the wall clock is not a pause.
type Monitor struct {
	clock        Clock
	timeout      time.Duration
	minPauseTime time.Duration

	mutex       sync.Mutex // mutex serializes the updates of lastRunTime and pauseCount.
	lastRunTime atomic.Int64
	pauseCount  atomic.Uint64

	versions versionCache
}

// NewMonitor takes the timeout of a command, which clients are expected to exceed with their own. A gap above
// minPauseTime is a pause; R24 requires MaxWriteDelay.
func NewMonitor(clock Clock, timeout, minPauseTime time.Duration) *Monitor {
	return &Monitor{clock: clock, timeout: timeout, minPauseTime: minPauseTime}
}

// ObserveTime records that the process runs, and returns the current time and the number of pauses before it.
//
// Every caller checks for a pause itself. The heartbeat alone would not do:
//  1. The process stops while a write waits for its query.
//  2. It resumes, and the goroutine with that write runs before the heartbeat.
//  3. The write would see the old count of pauses, and be applied.
func (m *Monitor) ObserveTime() (now time.Duration, pauseCount uint64) {
	now = m.clock.Now()
	if now-time.Duration(m.lastRunTime.Load()) > HeartbeatInterval/2 {
		m.recordRun(now)
	}
	return now, m.pauseCount.Load()
}

func (m *Monitor) recordRun(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lastRunTime := time.Duration(m.lastRunTime.Load())
	if lastRunTime != 0 && now-lastRunTime > m.minPauseTime {
		m.pauseCount.Add(1)
	}
	m.lastRunTime.Store(int64(max(now, lastRunTime)))
}

// RunHeartbeat keeps idle time from counting as a pause until ctx ends. It calls handleHeartbeat at each
// HeartbeatInterval, and handlePause after each pause. The interval counts as part of the age of a command that
// reaches an idle gateway, so it is shorter if the timeout is short.
func (m *Monitor) RunHeartbeat(ctx context.Context, handleHeartbeat, handlePause func()) {
	ticker := time.NewTicker(min(HeartbeatInterval, max(m.timeout/minHeartbeatsPerTimeout, MaxPollDelay)))
	defer ticker.Stop()
	var handledCount uint64
	for {
		if _, pauseCount := m.ObserveTime(); pauseCount != handledCount {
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

// readWallClock returns the time in Unix microseconds.
func (m *Monitor) readWallClock() uint64 { return m.clock.WallClock() / uint64(time.Microsecond) }
