package scenario

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

const callsPerSession = 300

// addMedianLatency makes callCount consecutive calls, with pause before each, and adds their p50 in milliseconds.
func (e *experiment) addMedianLatency(
	metricName string, callCount int, pause time.Duration, call func(index int) error,
) error {
	var series report.Series
	for index := range callCount {
		time.Sleep(pause)
		startTime := time.Now()
		if err := call(index); err != nil {
			return fmt.Errorf("%s: %w", metricName, err)
		}
		series.RecordLatency(time.Since(startTime), 1)
	}
	e.result.AddMetric(metricName, float64(series.GetQuantile(0.5)))
	return nil
}

// measureIdleLatency times one caller, back to back and with pauses. It is closed-loop, because the timer resolution
// of an open loop would exceed the latency of a read.
func (e *experiment) measureIdleLatency(ctx context.Context) error {
	session, err := e.getTarget(e.result.Tuning).OpenSession(ctx, 0)
	if err != nil {
		return err
	}
	defer session.Close()
	time.Sleep(e.job.Durations.Trial) // Background work of the preload ends.
	for _, variant := range []struct {
		prefix string
		pause  time.Duration
	}{{"", 0}, {"spaced_", 5 * time.Millisecond}} {
		entries := buildEntries("idle/"+variant.prefix, callsPerSession)
		runPut := func(index int) error { return putEntry(session, entries[index]) }
		runGet := func(index int) error { return checkEntry(session, entries[index]) }
		if err := e.addMedianLatency(variant.prefix+"put_ms", len(entries), variant.pause, runPut); err != nil {
			return err
		}
		if err := e.addMedianLatency(variant.prefix+"get_ms", len(entries), variant.pause, runGet); err != nil {
			return err
		}
	}
	return nil
}

func buildEntries(prefix string, entryCount int) []quoreg.Entry {
	entries := make([]quoreg.Entry, entryCount)
	for index := range entries {
		entries[index] = quoreg.Entry{Name: fmt.Sprint(prefix, index), Value: fmt.Appendf(nil, "%100d", index)}
	}
	return entries
}

func putEntry(session target.Session, entry quoreg.Entry) error {
	return session.Write([]quoreg.Entry{entry})[0]
}

func checkEntry(session target.Session, expected quoreg.Entry) error {
	result := session.Read([]string{expected.Name})[0]
	if result.Err == nil && !bytes.Equal(result.Value, expected.Value) {
		return fmt.Errorf("name %q has value %q, expected %q", expected.Name, result.Value, expected.Value)
	}
	return result.Err
}
