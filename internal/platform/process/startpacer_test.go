package process

import (
	"cmp"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
)

func TestStartsAreSpacedByTheLoadOfTheMachine(t *testing.T) {
	for name, testCase := range map[string]struct {
		processCount     int
		coreCount        int
		idleShare        float64
		err              error
		expectedInterval time.Duration
	}{
		"idle":           {processCount: 10, idleShare: 0.8, expectedInterval: idleWindow},
		"other load":     {processCount: 10, idleShare: 0.5, expectedInterval: 4 * idleWindow},
		"busy":           {processCount: 10, idleShare: 0.2, expectedInterval: maxStartInterval},
		"one busy core":  {processCount: 10, coreCount: 1, expectedInterval: referenceCoreCount * maxStartInterval},
		"one idle core":  {processCount: 10, coreCount: 1, idleShare: 0.8, expectedInterval: idleWindow},
		"many processes": {processCount: 1000, expectedInterval: maxTotalStartDelay / 1000},
		"unknown load":   {processCount: 10, err: errors.ErrUnsupported},
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer, startTime := NewStartPacer(testCase.processCount, cmp.Or(testCase.coreCount, 32)), time.Now()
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

func TestStartsMayTakeTheCoresOfAMachineWithoutOtherLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const processCount = 10
		pacer, startTime := NewStartPacer(processCount, 32), time.Now()
		pacer.readIdleTime = func() (time.Duration, error) { // Half of the cores are idle after the first window.
			return (time.Since(startTime) + min(time.Since(startTime), idleWindow)) / 2, nil
		}
		for range processCount {
			pacer.WaitForTurn(t.Context())
		}
		if actual, expected := time.Since(startTime), (processCount-1)*idleWindow; actual != expected {
			t.Errorf("%d starts took %v, expected %v", processCount, actual, expected)
		}
	})
}

func TestIdleTimeCoversOnlyAllowedOnlineCores(t *testing.T) {
	cores := map[int64]procfs.CPUStat{0: {Idle: 100}, 1: {Idle: 1, Iowait: 1}, 2: {Idle: 4}}
	if actual, expected := computeMeanIdleTime(cores, []uint64{1, 2, 3}), 2500*time.Millisecond; actual != expected {
		t.Errorf("mean idle time of cores 1 to 3 = %v, expected %v", actual, expected)
	}
}
