package scenario

import (
	"context"
	"errors"

	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// fanOutWatcherCount watchers follow all records in the last run of measureWatch.
const fanOutWatcherCount = 8

// measureWatch runs the job's rate without a watcher, with one of all records, and with fanOutWatcherCount.
func (e *experiment) measureWatch(ctx context.Context) error {
	baseCores, err := e.measureWatchers(ctx, 0)
	if err != nil {
		return err
	}
	e.result.AddMetric("base_cores", baseCores)
	e.result.AddMetric("base_w99", float64(e.result.Report.Total.Writes.GetQuantile(0.99)))
	for _, step := range []struct {
		prefix       string
		watcherCount int
	}{{"one", 1}, {"eight", fanOutWatcherCount}} {
		cores, err := e.measureWatchers(ctx, step.watcherCount)
		if err != nil {
			return err
		}
		total := &e.result.Report.Total
		events := total.GetEvents(report.WatchAll)
		eventRate := float64(events.CompletedCount) / total.DurationSeconds
		e.result.AddMetric(step.prefix+"_lag50", float64(events.GetQuantile(0.5)))
		e.result.AddMetric(step.prefix+"_lag99", float64(events.GetQuantile(0.99)))
		e.result.AddMetric(step.prefix+"_w50", float64(total.Writes.GetQuantile(0.5)))
		e.result.AddMetric(step.prefix+"_w99", float64(total.Writes.GetQuantile(0.99)))
		e.result.AddMetric(step.prefix+"_cores", cores)
		e.result.AddMetric(step.prefix+"_us", (cores-baseCores)*1e6/max(eventRate, 1))
	}
	return nil
}

// measureWatchers returns the cores that the servers, the generator and its watchers use at the job's rate.
func (e *experiment) measureWatchers(ctx context.Context, watcherCount int) (float64, error) {
	run, err := e.startLoad(ctx, e.result.Tuning, e.job.Rate, e.job.Durations.Phase, func(load *loadgen.Load) {
		load.Watchers.AllCount = watcherCount
	})
	if err != nil {
		return 0, err
	}
	cores, err := e.measureCores(run.StartTime(), e.job.Durations.Phase)
	e.result.Report = run.Wait()
	if message := e.result.Report.FirstError; message != "" {
		err = errors.Join(err, errors.New(message))
	}
	return cores.Servers + cores.Generator, err
}
