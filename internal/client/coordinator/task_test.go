package coordinator

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// flushDelay exceeds the time for which an operation waits for a flush.
const flushDelay = 50 * time.Millisecond

// R7: the query of the first submission was sent before the second began.
func TestResubmittedCallIgnoresRepliesToItsCanceledSubmission(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		call := n.submitCall(KindGet, 3, nil)
		earlierFrames := n.takeFrames(wire.KindQuery, quorum.AllMembers)
		n.coordinator.Cancel(&call.Call)
		call.checkOutcome(t, register.ErrUnavailable)

		call.doneCount.Store(0)
		n.coordinator.Submit(&call.Call)
		n.answerFrames(earlierFrames, []byte("stale"))
		call.checkDoneCount(t, 0)
		time.Sleep(flushDelay)
		n.answerFrames(n.takeFrames(wire.KindQuery, quorum.AllMembers), []byte("current"))
		call.checkOutcome(t)
		for _, operation := range call.Operations {
			if string(operation.Value) != "current" {
				t.Errorf("value of %q = %q, expected %q", operation.Name, operation.Value, "current")
			}
		}
		if queuedBytes := n.coordinator.loops[0].groups.summary.queuedBytes; queuedBytes != 0 {
			t.Errorf("queuedBytes = %d without a call, expected 0", queuedBytes)
		}
	})
}

func TestEveryBlockingCallerOfSeveralChainsReturnsWithItsOwnResult(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		canceled := make(chan struct{})
		var callers sync.WaitGroup
		for index := range 5*maxWakeChainLength + 1 {
			cancellation, expectedErr := canceled, register.ErrUnavailable
			if index%2 == 0 {
				cancellation, expectedErr = nil, nil
			}
			callers.Go(func() {
				var call BlockingCall
				call.Operations = []Operation{{Kind: KindGet, Name: fmt.Sprint("driver/", index)}}
				n.coordinator.Run(&call, cancellation)
				if err := call.Operations[0].Err; !errors.Is(err, expectedErr) {
					t.Errorf("error of caller %d = %v, expected %v", index, err, expectedErr)
				}
			})
		}
		time.Sleep(flushDelay)
		close(canceled)
		for range 2 {
			time.Sleep(flushDelay)
			n.answerAll(wire.KindQuery)
		}
		callers.Wait()
	})
}
