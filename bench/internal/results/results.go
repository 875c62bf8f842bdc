// Package results holds the results of the comparison, and formats them as a summary and as plots.
package results

import (
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// Names of the metrics that other code reads.
const (
	MetricRate     = "rate"
	MetricPeakRate = "peak"
)

// Names of the scenarios whose trials form a curve of p99 against load.
const (
	ScenarioThroughput = "throughput"
	ScenarioMainJob    = "main-job"
)

// Key identifies a measurement, which may be repeated.
type Key struct {
	Scenario    string `json:"scenario"`
	System      string `json:"system"`
	RecordCount int    `json:"record_count"`
}

// String implements fmt.Stringer.
func (k Key) String() string {
	return fmt.Sprintf("%s %s %s", k.Scenario, k.System, Value(k.RecordCount))
}

// Tuning is one configuration of a system's clients.
type Tuning struct {
	ReaderCount int           `json:"reader_count"`
	WriterCount int           `json:"writer_count"`
	BatchSize   int           `json:"batch_size,omitempty"`
	BatchDelay  time.Duration `json:"batch_delay_ns,omitempty"`
	// WriteBatchSize and WriteBatchDelay, unless zero, replace BatchSize and BatchDelay for writes.
	WriteBatchSize  int           `json:"write_batch_size,omitempty"`
	WriteBatchDelay time.Duration `json:"write_batch_delay_ns,omitempty"`
	// DividesWrites sends each write to the gateway or client of its range of name hashes. Shards imply that.
	DividesWrites bool          `json:"divides_writes,omitempty"`
	UsesMSet      bool          `json:"uses_mset,omitempty"` // Valkey only
	WakeDelay     time.Duration `json:"wake_delay_ns,omitempty"`
	PipelineGets  bool          `json:"pipeline_gets,omitempty"`
	OmitsWait     bool          `json:"omits_wait,omitempty"` // Valkey only
	HasGroups     bool          `json:"has_groups,omitempty"`
}

// Cores is CPU time per second.
type Cores struct {
	Servers float64 `json:"servers"`
	// Generator includes the client libraries.
	Generator float64 `json:"generator"`
	// Machine counts every process and the kernel. Stolen is the time that the hypervisor withheld.
	Machine float64 `json:"machine"`
	Stolen  float64 `json:"stolen"`
}

// Trial is one run at a constant offered rate.
type Trial struct {
	Tuning          Tuning              `json:"tuning"`
	DurationSeconds float64             `json:"duration_seconds"`
	OfferedRate     float64             `json:"offered_rate"`
	Goodput         float64             `json:"goodput"`
	ReadP50         report.Milliseconds `json:"read_p50_ms"`
	WriteP50        report.Milliseconds `json:"write_p50_ms"`
	ReadP99         report.Milliseconds `json:"read_p99_ms"`
	WriteP99        report.Milliseconds `json:"write_p99_ms"`
	// SecondP99s holds the higher of the two p99 values of each second.
	SecondP99s []report.Milliseconds `json:"second_p99s_ms"`
	ErrorCount uint64                `json:"error_count"`
	FirstError string                `json:"first_error,omitempty"`
	Cores      Cores                 `json:"cores"`
	Client     report.ClientStats    `json:"client,omitzero"`
}

// String implements fmt.Stringer.
func (t Trial) String() string {
	offered := Value(t.OfferedRate).String()
	if t.OfferedRate == loadgen.MaxRate {
		offered = "unlimited"
	}
	text := fmt.Sprintf("offered %s, goodput %v, p50 %v/%v ms, p99 %v/%v ms, %d errors, "+
		"cores %.1f+%.1f of %.1f busy, %.1f stolen, p99 by second %v",
		offered, Value(t.Goodput), t.ReadP50, t.WriteP50, t.ReadP99, t.WriteP99, t.ErrorCount,
		t.Cores.Servers, t.Cores.Generator, t.Cores.Machine, t.Cores.Stolen, t.SecondP99s)
	if t.FirstError != "" {
		text += fmt.Sprintf(", first error %q", t.FirstError)
	}
	return text
}

// GetCPUMicroseconds returns the CPU time of the generator and all servers per successful operation.
func (t Trial) GetCPUMicroseconds() float64 {
	return (t.Cores.Servers + t.Cores.Generator) * 1e6 / max(1, t.Goodput)
}

// GetWorstP50 returns the higher of the medians of reads and of writes.
func (t Trial) GetWorstP50() report.Milliseconds { return max(t.ReadP50, t.WriteP50) }

// GetWorstP99 returns the higher of the p99 of reads and of writes.
func (t Trial) GetWorstP99() report.Milliseconds { return max(t.ReadP99, t.WriteP99) }

// MeetsLimit reports whether no operation failed and both p99 values are under the limit.
func (t Trial) MeetsLimit() bool {
	return t.ErrorCount == 0 && t.GetWorstP99() < report.LatencyLimit
}

// Metric is one figure of the summary.
type Metric struct {
	Name  string `json:"name"`
	Value Value  `json:"value"`
}

// Result is the outcome of one scenario on a new deployment.
type Result struct {
	Key
	Cores   string         `json:"cores"`
	Error   string         `json:"error,omitempty"`
	Metrics []Metric       `json:"metrics"`
	Tuning  Tuning         `json:"tuning"`
	Trials  []Trial        `json:"trials,omitempty"`
	Report  *report.Report `json:"report,omitempty"`
}

// AddMetric appends to Metrics.
func (r *Result) AddMetric(name string, value float64) {
	r.Metrics = append(r.Metrics, Metric{name, Value(value)})
}

// CollectValues returns the values of one metric for key, in ascending order.
func CollectValues(all []Result, key Key, metricName string) (values []Value) {
	for _, result := range all {
		for _, metric := range result.Metrics {
			if result.Key == key && result.Error == "" && metric.Name == metricName {
				values = append(values, metric.Value)
			}
		}
	}
	slices.Sort(values)
	return values
}

// GetMedian returns the median of ascending values, or 0 if there are none.
func GetMedian(values []Value) Value {
	if len(values) == 0 {
		return 0
	}
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// groupResults groups by scenario and record count, in order of first occurrence, and omits failed results.
func groupResults(all []Result) (groups [][]Result) {
	indexes := map[Key]int{}
	for _, result := range all {
		if result.Error != "" {
			continue
		}
		key := Key{Scenario: result.Scenario, RecordCount: result.RecordCount}
		if _, exists := indexes[key]; !exists {
			indexes[key], groups = len(groups), append(groups, nil)
		}
		groups[indexes[key]] = append(groups[indexes[key]], result)
	}
	return groups
}

func appendUnique[Element comparable](elements []Element, element Element) []Element {
	if slices.Contains(elements, element) {
		return elements
	}
	return append(elements, element)
}
