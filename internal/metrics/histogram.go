package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/korimo/quoreg/internal/gateway"
	"github.com/korimo/quoreg/internal/platform/histogram"
)

// addBuckets adds a histogram of durations. The last element of counts is unbounded.
func (s scrape) addBuckets(
	description *prometheus.Desc, counts []uint64, getUpperBound func(int) time.Duration, sumSeconds float64,
) {
	buckets := make(map[float64]uint64, len(counts))
	var cumulativeCount uint64
	for index, count := range counts {
		cumulativeCount += count
		if index < len(counts)-1 {
			buckets[getUpperBound(index).Seconds()] = cumulativeCount
		}
	}
	s <- prometheus.MustNewConstHistogram(description, cumulativeCount, sumSeconds, buckets)
}

func (s scrape) addSnapshot(name, help string, labels prometheus.Labels, snapshot *histogram.Snapshot) {
	s.addBuckets(describeMetric(name, help, labels), snapshot.Counts[:], histogram.GetUpperBound, snapshot.SumSeconds)
}

func (s scrape) addStageLatencies(operation string, latencies *gateway.StageLatencies) {
	for stage, name := range gateway.StageNames {
		s.addSnapshot("gateway_stage_duration_seconds", "Time in each stage, for each name of a data command.",
			prometheus.Labels{"operation": operation, "stage": name}, &latencies[stage])
	}
}
