package process

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestStartsAreSpacedByTheLoadOfTheMachine(t *testing.T) {
	for name, testCase := range map[string]struct {
		processCount     int
		idleShare        float64
		err              error
		expectedInterval time.Duration
	}{
		"idle":           {processCount: 10, idleShare: 0.5, expectedInterval: idleWindow},
		"busy":           {processCount: 10, idleShare: 0.2, expectedInterval: maxStartInterval},
		"many processes": {processCount: 1000, expectedInterval: maxTotalStartDelay / 1000},
		"unknown load":   {processCount: 10, err: errors.ErrUnsupported},
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer, startTime := NewStartPacer(testCase.processCount), time.Now()
			pacer.readIdleTime = func() (time.Duration, error) {
				return time.Duration(testCase.idleShare * float64(time.Since(startTime))), testCase.err
			}
			for range testCase.processCount {
				pacer.WaitForTurn(t.Context())
			}
			expected := time.Duration(testCase.processCount-1) * testCase.expectedInterval
			if actual := time.Since(startTime); actual != expected {
				t.Errorf("%s: %d starts took %v, expected %v", name, testCase.processCount, actual, expected)
			}
		})
	}
}
