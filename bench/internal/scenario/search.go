package scenario

import (
	"math"
	"time"

	"github.com/korimo/quoreg/bench/internal/results"
	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

const (
	// rateResolution is the ratio between a passing and a failing rate at which bisection ends.
	rateResolution = 1.06
	// lowestPeakShare is the fraction of the peak below which the search reports that no rate meets the limit.
	lowestPeakShare = 1.0 / 64
)

// search finds the peak and the highest rate that meets the latency limit, over several tunings.
type search struct {
	tunings   []results.Tuning
	durations Durations
	runTrial  func(tuning results.Tuning, rate float64, duration time.Duration) results.Trial
}

// findPeak returns a longer repetition of the trial with the highest goodput, because a maximum is biased upward.
func (s search) findPeak() results.Trial {
	var best results.Trial
	for _, tuning := range s.tunings {
		if trial := s.runTrial(tuning, loadgen.MaxRate, s.durations.Trial); trial.Goodput >= best.Goodput {
			best = trial
		}
	}
	return s.runTrial(best.Tuning, loadgen.MaxRate, s.durations.Phase/2)
}

// findHighestRate returns a trial of full length that met the limit, or a trial with OfferedRate 0.
func (s search) findHighestRate(peakRate float64) results.Trial {
	lowestRate := peakRate * lowestPeakShare
	bestTuning, bestRate := s.tunings[0], s.bisectRate(s.tunings[0], lowestRate, peakRate)
	for _, tuning := range s.tunings[1:] {
		if higherRate := bestRate * rateResolution; s.probeRate(tuning, higherRate) {
			bestTuning, bestRate = tuning, s.bisectRate(tuning, higherRate, peakRate)
		}
	}
	for failureCount := 0; bestRate >= lowestRate; failureCount++ {
		if trial := s.runTrial(bestTuning, bestRate, s.durations.Phase); trial.MeetsLimit() {
			return trial
		}
		bestRate /= math.Pow(rateResolution, math.Pow(1.5, float64(failureCount)))
	}
	return results.Trial{Tuning: bestTuning}
}

func (s search) bisectRate(tuning results.Tuning, lowRate, highRate float64) float64 {
	for highRate > lowRate*rateResolution {
		if rate := (lowRate + highRate) / 2; s.probeRate(tuning, rate) {
			lowRate = rate
		} else {
			highRate = rate
		}
	}
	return lowRate
}

// probeRate repeats a trial that failed only in its tail, so that one stall does not halve the result.
func (s search) probeRate(tuning results.Tuning, rate float64) bool {
	trial := s.runTrial(tuning, rate, s.durations.Trial)
	return trial.MeetsLimit() ||
		trial.GetWorstP50() < report.LatencyLimit && s.runTrial(tuning, rate, s.durations.Trial).MeetsLimit()
}
