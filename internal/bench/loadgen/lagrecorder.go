package loadgen

import (
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// lagBucketCount buckets of latencyResolution hold the lags below 205 ms without an update of a map.
const lagBucketCount = 2048

// lagCell holds the events of one slot.
type lagCell struct {
	series  report.Series
	buckets [lagBucketCount]uint32
}

// lagRecorder holds the measurements of some watchers of one kind until they are collected.
type lagRecorder struct {
	timeline *timeline

	mutex    sync.Mutex
	cells    map[slot]*lagCell
	lastSlot slot
	lastCell *lagCell
}

func (r *lagRecorder) getCell(moment time.Duration) *lagCell {
	if key, _ := r.timeline.findSlot(moment); r.lastCell == nil || key != r.lastSlot {
		if r.cells[key] == nil {
			r.cells[key] = &lagCell{}
		}
		r.lastSlot, r.lastCell = key, r.cells[key]
	}
	return r.lastCell
}

// recordEvents counts eventCount events at deliveryTime. Each of lags belongs to the slot in which it began.
func (r *lagRecorder) recordEvents(deliveryTime time.Duration, eventCount int, lags []time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getCell(deliveryTime).series.CompletedCount += uint64(eventCount)
	for _, lag := range lags {
		if target := r.getCell(deliveryTime - lag); lag < lagBucketCount*latencyResolution {
			target.buckets[lag/latencyResolution]++
		} else {
			target.series.RecordLatency(lag, 1)
		}
	}
}

func (r *lagRecorder) recordFailure(moment time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getCell(moment).series.RecordErrors(1)
}

func (r *lagRecorder) takeSeries() map[slot]*report.Series {
	r.mutex.Lock()
	cells := r.cells
	r.cells, r.lastCell = map[slot]*lagCell{}, nil
	r.mutex.Unlock()
	series := map[slot]*report.Series{}
	for key, taken := range cells {
		for index, count := range taken.buckets[:] {
			if count > 0 {
				taken.series.RecordLatency(time.Duration(index+1)*latencyResolution-time.Microsecond, uint64(count))
			}
		}
		series[key] = &taken.series
	}
	return series
}
