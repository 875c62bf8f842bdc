package scenario

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/testing/loadgen/report"
)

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
	const callCount = 300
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
		entries := make([]quoreg.Entry, callCount)
		for index := range entries {
			entries[index] = quoreg.Entry{
				Name: fmt.Sprint("idle/", variant.prefix, index), Value: fmt.Appendf(nil, "%100d", index),
			}
		}
		putEntry := func(index int) error { return session.Write(entries[index : index+1])[0] }
		getEntry := func(index int) error {
			result := session.Read([]string{entries[index].Name})[0]
			if result.Err == nil && !bytes.Equal(result.Value, entries[index].Value) {
				return fmt.Errorf("name %q has value %q, expected %q", entries[index].Name, result.Value,
					entries[index].Value)
			}
			return result.Err
		}
		if err := e.addMedianLatency(variant.prefix+"put_ms", callCount, variant.pause, putEntry); err != nil {
			return err
		}
		if err := e.addMedianLatency(variant.prefix+"get_ms", callCount, variant.pause, getEntry); err != nil {
			return err
		}
	}
	return nil
}
