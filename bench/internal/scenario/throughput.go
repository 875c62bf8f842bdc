package scenario

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/korimo/quoreg/bench/internal/results"
)

// newSearch returns a search whose trials do nothing after one has stored an error in firstErr.
func (e *experiment) newSearch(ctx context.Context, firstErr *error) search {
	runTrial := func(tuning results.Tuning, rate float64, duration time.Duration) (trial results.Trial) {
		if *firstErr == nil {
			trial, *firstErr = e.runTrial(ctx, tuning, rate, duration, shortenBacklog)
		}
		return trial
	}
	return search{e.system.tunings, e.job.Durations, runTrial}
}

func (e *experiment) measurePeak(ctx context.Context) (peak results.Trial, err error) {
	if peak = e.newSearch(ctx, &err).findPeak(); peak.Goodput == 0 {
		return peak, cmp.Or(err, errors.New("no operation succeeded in the peak trial"))
	}
	e.result.AddMetric(results.MetricPeakRate, peak.Goodput)
	return peak, err
}

func (e *experiment) measureThroughput(ctx context.Context) error {
	peak, err := e.measurePeak(ctx)
	if err != nil {
		return err
	}
	rateSearch := e.newSearch(ctx, &err)
	best := rateSearch.findHighestRate(peak.Goodput)
	for _, peakShare := range []float64{0.05, 0.2, 0.9} { // Further points for the plot of p99 against load.
		rateSearch.runTrial(best.Tuning, peakShare*peak.Goodput, e.job.Durations.Trial)
	}
	e.result.Tuning = best.Tuning
	e.result.AddMetric("peak_us", peak.GetCPUMicroseconds())
	e.result.AddMetric(results.MetricRate, best.OfferedRate)
	if best.OfferedRate > 0 {
		e.result.AddMetric("rate_us", best.GetCPUMicroseconds())
		e.result.AddMetric("r99", float64(best.ReadP99))
		e.result.AddMetric("w99", float64(best.WriteP99))
	}
	if best.Client.ReadCount > 0 {
		e.result.AddMetric("multi_round_%", 100-100*best.Client.GetOneRoundShare())
	}
	return err
}
