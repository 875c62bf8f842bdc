package report

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"
)

// Milliseconds is a latency. It is infinite, and null in JSON, if the operation at that quantile failed.
type Milliseconds float64

// ToMilliseconds converts duration, with a resolution of one microsecond.
func ToMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Microseconds()) / 1000
}

func (m Milliseconds) isFailed() bool { return math.IsInf(float64(m), 1) }

// String implements fmt.Stringer.
func (m Milliseconds) String() string {
	if m.isFailed() {
		return "failed"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m.isFailed() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Milliseconds) UnmarshalJSON(text []byte) error {
	*m = Milliseconds(math.Inf(1)) // Decoding null leaves a number unchanged.
	return json.Unmarshal(text, (*float64)(m))
}

// Series describes the reads or the writes of a time window.
type Series struct {
	// Count is the number of operations scheduled in the window. ErrorCount of them failed, and DroppedCount of those
	// were never sent, because the generator's backlog was full.
	Count        uint64 `json:"count"`
	ErrorCount   uint64 `json:"error_count"`
	DroppedCount uint64 `json:"dropped_count"`
	// CompletedCount is the number of operations that succeeded during the window, whenever they were scheduled.
	CompletedCount uint64 `json:"completed_count"`
	// LongestGap is the longest time between two successes that overlaps the window.
	LongestGap Milliseconds `json:"longest_gap_ms"`
	// Histogram counts the successes by the exclusive upper bound of their latency in microseconds.
	Histogram map[int64]uint64 `json:"histogram_us,omitempty"`
}

// getUpperBound rounds up by at most 2.5% or 1 us. Round decimal numbers, such as 20 ms, are bounds.
func getUpperBound(microseconds int64) int64 {
	scale := int64(1)
	for ; microseconds >= 500; microseconds /= 10 {
		scale *= 10
	}
	switch {
	case microseconds >= 200:
		return (microseconds/5 + 1) * 5 * scale
	case microseconds >= 100:
		return (microseconds/2 + 1) * 2 * scale
	}
	return (microseconds + 1) * scale
}

// RecordLatency adds count successful operations.
func (s *Series) RecordLatency(latency time.Duration, count uint64) {
	if s.Histogram == nil {
		s.Histogram = map[int64]uint64{}
	}
	s.Histogram[getUpperBound(max(0, latency.Microseconds()))] += count
	s.Count += count
}

// RecordErrors adds count failed operations.
func (s *Series) RecordErrors(count uint64) {
	s.Count += count
	s.ErrorCount += count
}

// Add merges other into s.
func (s *Series) Add(other *Series) {
	s.Count += other.Count
	s.ErrorCount += other.ErrorCount
	s.DroppedCount += other.DroppedCount
	s.CompletedCount += other.CompletedCount
	s.LongestGap = max(s.LongestGap, other.LongestGap)
	if s.Histogram == nil && len(other.Histogram) > 0 {
		s.Histogram = make(map[int64]uint64, len(other.Histogram))
	}
	for bound, count := range other.Histogram {
		s.Histogram[bound] += count
	}
}

// GetQuantile returns an upper bound of the latency at fraction, with errors ranked above every success. It returns 0
// for an empty series.
func (s Series) GetQuantile(fraction float64) Milliseconds {
	if s.Count == 0 {
		return 0
	}
	rank, cumulativeCount := uint64(math.Ceil(fraction*float64(s.Count))), uint64(0)
	for _, bound := range slices.Sorted(maps.Keys(s.Histogram)) {
		if cumulativeCount += s.Histogram[bound]; cumulativeCount >= rank {
			return Milliseconds(bound) / 1000
		}
	}
	return Milliseconds(math.Inf(1))
}

// MarshalJSON adds the usual quantiles to the fields.
func (s Series) MarshalJSON() ([]byte, error) {
	type fields Series
	return json.Marshal(struct {
		P50  Milliseconds `json:"p50_ms"`
		P99  Milliseconds `json:"p99_ms"`
		P999 Milliseconds `json:"p999_ms"`
		fields
	}{s.GetQuantile(0.5), s.GetQuantile(0.99), s.GetQuantile(0.999), fields(s)})
}
