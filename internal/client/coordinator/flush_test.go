package coordinator

import (
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
)

// measureCallLatency returns the mean latency of callerCount goroutines that each run callCount Gets back to back.
func (n *scriptedNetwork) measureCallLatency(callerCount, callCount int) time.Duration {
	startTime := n.clock.Now()
	var callers sync.WaitGroup
	for index := range callerCount {
		callers.Go(func() {
			var call BlockingCall
			for range callCount {
				time.Sleep(time.Duration(index+1) * time.Microsecond)
				call.Operations = []Operation{{Kind: KindGet, Name: "driver/1"}}
				n.coordinator.Run(&call, nil)
				if err := call.Operations[0].Err; err != nil {
					n.t.Errorf("Get: %v", err)
				}
			}
		})
	}
	callers.Wait()
	return (n.clock.Now() - startTime) / time.Duration(callCount)
}

const (
	scriptedRoundTrip = 500 * time.Microsecond
	// A flush to three members takes three times scriptedFlushDuration, which makes the interval 1.2 ms.
	scriptedFlushDuration = 100 * time.Microsecond
	// The three replies flush too, and the remaining margin is for the first calls.
	maxUndelayedLatency = scriptedRoundTrip + 8*scriptedFlushDuration
)

// runAfterClosedLoop runs script when 16 blocking callers have just stopped.
func runAfterClosedLoop(t *testing.T, script func(t *testing.T, n *scriptedNetwork)) {
	t.Helper()
	config := Config{Pacing: pacing.DefaultParameters}
	config.Pacing.CostFactor = 4 // The interval must exceed the round trip, or waiting for it would not show.
	runScript(t, config, func(t *testing.T, n *scriptedNetwork) {
		n.flushDuration.Store(int64(scriptedFlushDuration))
		n.serveFrame = func(frame sentFrame) {
			time.Sleep(scriptedRoundTrip)
			n.answerFrames([]sentFrame{frame}, nil)
		}
		n.measureCallLatency(16, 100)
		script(t, n)
	})
}

func TestBlockedCallersDoNotWaitForTheFlushInterval(t *testing.T) {
	runAfterClosedLoop(t, func(t *testing.T, n *scriptedNetwork) {
		for _, callerCount := range []int{16, 32, 3, 1} {
			if actual := n.measureCallLatency(callerCount, 200); actual > maxUndelayedLatency {
				t.Errorf("latency of %d callers = %v, expected at most %v", callerCount, actual, maxUndelayedLatency)
			}
		}
	})
}

func TestCallerAfterAnIdlePeriodWaitsForNoOther(t *testing.T) {
	runAfterClosedLoop(t, func(t *testing.T, n *scriptedNetwork) {
		time.Sleep(40 * time.Millisecond) // Twice the time for which pacing.ClosedLoopDetector expects other callers.
		if actual := n.measureCallLatency(1, 2); actual > maxUndelayedLatency {
			t.Errorf("latency = %v, expected at most %v", actual, maxUndelayedLatency)
		}
	})
}

func TestOpenLoopKeepsTheFlushInterval(t *testing.T) {
	runAfterClosedLoop(t, func(t *testing.T, n *scriptedNetwork) {
		const minInterval = 1100 * time.Microsecond
		startTime, initialCount := n.clock.Now(), n.coordinator.Stats().BatchCount
		for range 2000 {
			n.submitCall(KindGet, 1, nil)
			time.Sleep(50 * time.Microsecond)
		}
		duration := n.clock.Now() - startTime
		time.Sleep(10 * time.Millisecond)
		if actual := duration / time.Duration(n.coordinator.Stats().BatchCount-initialCount); actual < minInterval {
			t.Errorf("mean flush interval = %v, expected at least %v", actual, minInterval)
		}
	})
}
