package node

import (
	"cmp"
	"sync"
	"time"
)

const (
	// latencySampleCount is the approximate number of stores in the recent mean: eight commits with four coordinators.
	latencySampleCount = 32
	// usualLatencyWindow is the time constant of the usual mean. It is several times as long as a recovery.
	usualLatencyWindow = 10 * time.Second
	// latencyLifetime is the time without a store after which a node counts as idle.
	latencyLifetime = 500 * time.Millisecond
	// A transfer may raise the mean to toleratedPercent of the usual one, or to toleratedLatency. At that mean, the two
	// round trips and one commit of a write still take under 20 ms.
	toleratedPercent = 125
	toleratedLatency = 8 * time.Millisecond
)

// latencyMeter averages the time from the arrival of a client's store to its acknowledgement.
type latencyMeter struct {
	mutex                         sync.Mutex
	recent, usual, lastSampleTime time.Duration
}

// record adds one store.
func (m *latencyMeter) record(arrivalTime, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sample, elapsed := now-arrivalTime, min(now-m.lastSampleTime, latencyLifetime)
	m.recent, m.usual = cmp.Or(m.recent, sample), cmp.Or(m.usual, sample)
	m.recent += (sample - m.recent) / latencySampleCount
	m.usual += time.Duration(float64(m.recent-m.usual) * elapsed.Seconds() / usualLatencyWindow.Seconds())
	m.lastSampleTime = now
}

// getExcess returns the time by which recent stores have exceeded the tolerated latency.
func (m *latencyMeter) getExcess(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now-m.lastSampleTime > latencyLifetime {
		return 0
	}
	return max(m.recent-max(m.usual*toleratedPercent/100, toleratedLatency), 0)
}
