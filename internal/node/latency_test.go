package node

import (
	"testing"
	"time"
)

func TestF64LatencyMeterReportsStoresThatAreSlowFromTheStart(t *testing.T) {
	var meter latencyMeter
	meter.record(time.Hour-15*time.Millisecond, time.Hour)
	if actual := meter.getExcess(time.Hour); actual < 10*time.Millisecond {
		t.Errorf("getExcess after a first store of 15ms = %v, expected at least 10ms", actual)
	}
}

func TestLatencyMeterReportsOnlyRecentExcess(t *testing.T) {
	for _, testCase := range []struct{ usual, recent, idleDuration, expected time.Duration }{
		{usual: time.Millisecond, recent: 2 * time.Millisecond},
		{usual: time.Millisecond, recent: 12 * time.Millisecond, expected: 9 * time.Millisecond},
		{usual: time.Millisecond, recent: 12 * time.Millisecond, idleDuration: time.Second},
		{usual: 20 * time.Millisecond, recent: 24 * time.Millisecond},
		{usual: 20 * time.Millisecond, recent: 30 * time.Millisecond, expected: 5 * time.Millisecond},
	} {
		var meter latencyMeter
		now := time.Hour
		if testCase.usual > toleratedLatency { // Such a latency is an excess until the meter has learned it (F64).
			for range 1000 {
				now += usualLatencyWindow / 100
				meter.record(now-testCase.usual, now)
			}
		}
		for _, latency := range []time.Duration{testCase.usual, testCase.recent} {
			for range 200 {
				now += time.Millisecond
				meter.record(now-latency, now)
			}
		}
		if actual := meter.getExcess(now + testCase.idleDuration).Round(time.Millisecond); actual != testCase.expected {
			t.Errorf("getExcess = %v, expected %+v", actual, testCase)
		}
	}
}
