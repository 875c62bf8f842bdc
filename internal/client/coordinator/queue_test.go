package coordinator

import (
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestFixedSetOfCallersThatFillsTheQueueIsNotRefused(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		n.serveFrame = func(frame sentFrame) {
			if frame.Kind == wire.KindStore {
				time.Sleep(60 * time.Millisecond)
			}
			n.answerFrames([]sentFrame{frame}, nil)
		}
		value, endTime := make([]byte, register.MaxValueBytes), time.Now().Add(2*DefaultTimeout)
		var callers sync.WaitGroup
		for range n.coordinator.routes.Load().groupLimitBytes/len(value) - 1 {
			callers.Go(func() {
				done := make(chan struct{}, 1)
				for time.Now().Before(endTime) {
					call := Call{Operations: []Operation{{Kind: KindPut, Name: "large", Value: value}}}
					call.Done = func() { done <- struct{}{} }
					n.coordinator.Submit(&call)
					<-done
					if err := call.Operations[0].Err; err != nil {
						t.Errorf("Put = %v, expected no error", err)
						return
					}
				}
			})
		}
		callers.Wait()
		time.Sleep(time.Second) // The last replies end their goroutines.
	})
}

func TestBoundedCallerExceedsTheQueueLimitOnlyWhileTheGroupAnswers(t *testing.T) {
	for _, hasAdmissionControl := range []bool{false, true} {
		runScript(t, Config{HasAdmissionControl: hasAdmissionControl}, func(t *testing.T, n *scriptedNetwork) {
			answered := n.submitCall(KindGet, 1, nil)
			time.Sleep(time.Millisecond)
			n.answerAll(wire.KindQuery)
			answered.checkOutcome(t)

			submitReads := func(operationCount int) (refusalCount uint64) {
				call := &Call{Operations: make([]Operation, operationCount), Done: func() {}}
				for index := range call.Operations {
					call.Operations[index] = Operation{Kind: KindGet, Name: answered.Operations[0].Name}
				}
				previousCount := n.coordinator.Stats().OverloadCount
				n.coordinator.Submit(call)
				time.Sleep(10 * time.Millisecond)
				return n.coordinator.Stats().OverloadCount - previousCount
			}
			actual := submitReads(n.coordinator.routes.Load().groupLimitBytes / operationOverheadBytes)
			if (actual == 0) != hasAdmissionControl {
				t.Errorf("%d refusals with HasAdmissionControl = %t, expected none only with it",
					actual, hasAdmissionControl)
			}
			time.Sleep(maxServingSilence)
			if actual = submitReads(2); actual != 2 {
				t.Errorf("%d refusals by a silent group, expected 2", actual)
			}
		})
	}
}

func TestHeldCallsOfBoundedCallerStartOldestFirst(t *testing.T) {
	runScript(t, Config{HasAdmissionControl: true}, func(t *testing.T, n *scriptedNetwork) {
		value := make([]byte, register.MaxValueBytes)
		var calls []*scriptedCall
		for range 2 * defaultWindowBytes / len(value) {
			calls = append(calls, n.submitCall(KindPut, 1, value))
		}
		for index, call := range calls {
			time.Sleep(time.Millisecond)
			n.answerAll(wire.KindQuery)
			n.answerAll(wire.KindStore)
			if call.doneCount.Load() == 0 {
				t.Fatalf("call %d is pending after %d round trips, expected it to precede later ones", index, index+1)
			}
		}
	})
}
