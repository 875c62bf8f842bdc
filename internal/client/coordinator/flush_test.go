package coordinator

import (
	"sync"
	"testing"
	"time"
)

// measureCallLatency returns the mean latency of callerCount goroutines that each run Gets back to back.
func (n *scriptedNetwork) measureCallLatency(callerCount int) time.Duration {
	const callCount = 200
	startTime := time.Now()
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
	return time.Since(startTime) / callCount
}

func TestBlockedCallersDoNotWaitForTheFlushInterval(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		// A flush to three members takes 0.3 ms, which makes the interval 2 ms.
		const roundTrip, maxLatency = 500 * time.Microsecond, 750 * time.Microsecond
		n.flushDuration = 100 * time.Microsecond
		n.serveFrame = func(frame sentFrame) {
			time.Sleep(roundTrip)
			n.answerFrames([]sentFrame{frame}, nil)
		}
		for _, callerCount := range []int{8, 16, 3, 1} {
			if actual := n.measureCallLatency(callerCount); actual > maxLatency {
				t.Errorf("mean latency of %d callers = %v, expected at most %v", callerCount, actual, maxLatency)
			}
		}

		const duration, minInterval = 100 * time.Millisecond, 1500 * time.Microsecond
		initialCount := n.coordinator.Stats().BatchCount
		for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(50 * time.Microsecond) {
			n.submitCall(KindGet, 1, nil)
		}
		time.Sleep(10 * time.Millisecond)
		if actual := duration / time.Duration(n.coordinator.Stats().BatchCount-initialCount); actual < minInterval {
			t.Errorf("mean flush interval in a subsequent open loop = %v, expected at least %v", actual, minInterval)
		}
	})
}
