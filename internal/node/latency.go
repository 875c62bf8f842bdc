package node

import (
	"cmp"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform/histogram"
)

// latencyMeter measures the time from the arrival of a client's store to its acknowledgement.
type latencyMeter struct {
	samples               histogram.Histogram
	mutex                 sync.Mutex
	recent                pacing.MovingAverage
	usual, lastSampleTime time.Duration
}

// record adds one store. The usual latency starts at toleratedLatency at most, so that slow first stores are an excess.
func (m *latencyMeter) record(arrivalTime, now time.Duration) {
	m.samples.Record(now-arrivalTime, 1)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sample, elapsed := now-arrivalTime, min(now-m.lastSampleTime, latencyLifetime)
	m.recent, m.usual = cmp.Or(m.recent, pacing.MovingAverage(sample)), cmp.Or(m.usual, min(sample, toleratedLatency))
	m.recent.AddSample(sample)
	m.usual += time.Duration(float64(m.recent.Mean()-m.usual) * elapsed.Seconds() / usualLatencyWindow.Seconds())
	m.lastSampleTime = now
}

// getExcess returns the time by which recent stores have exceeded the tolerated latency.
func (m *latencyMeter) getExcess(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now-m.lastSampleTime > latencyLifetime {
		return 0
	}
	return max(m.recent.Mean()-max(m.usual*toleratedPercent/100, toleratedLatency), 0)
}

// GetStoreLatencies counts the clients' store requests by the time from their arrival to their reply.
func (n *Node) GetStoreLatencies() histogram.Snapshot { return n.storeLatency.samples.TakeSnapshot() }
