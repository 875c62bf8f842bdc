package coordinator

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// resultRecorder is a Callback that keeps the error of each result.
type resultRecorder struct {
	mutex    sync.Mutex
	failures []error
}

func (r *resultRecorder) HandleResult(operation *Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failures = append(r.failures, operation.Err)
}

func (r *resultRecorder) checkResults(t *testing.T, expectedCount int, expectedErr error) {
	t.Helper()
	synctest.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.failures) != expectedCount {
		t.Fatalf("HandleResult was called %d times, expected %d", len(r.failures), expectedCount)
	}
	for index, err := range r.failures {
		if !errors.Is(err, expectedErr) {
			t.Fatalf("error of result %d = %v, expected %v", index, err, expectedErr)
		}
	}
}

func TestOperationsOfASharedCallCompleteSeparately(t *testing.T) {
	const nameCount = 2*maxSharedOperationCount + 1
	for name, testCase := range map[string]struct {
		endWrites   func(*scriptedNetwork)
		expectedErr error
	}{
		"reply":   {func(n *scriptedNetwork) { n.answerAll(wire.KindStore) }, nil},
		"timeout": {func(*scriptedNetwork) { time.Sleep(DefaultTimeout) }, register.ErrUnknownOutcome},
		"close":   {func(n *scriptedNetwork) { n.coordinator.Close() }, register.ErrClosed},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
				var reads, writes resultRecorder
				n.coordinator.loops[0].mutex.Lock() // The operations accumulate in the inbox.
				for index := range nameCount {
					n.coordinator.SubmitAsync(AsyncInput{Kind: KindGet, Name: fmt.Sprint("read/", index)}, &reads)
					write := AsyncInput{Kind: KindPut, Name: fmt.Sprint("write/", index), Value: []byte("value")}
					n.coordinator.SubmitAsync(write, &writes)
				}
				n.coordinator.loops[0].mutex.Unlock()
				time.Sleep(minHedgeDelay)
				n.answerAll(wire.KindQuery)
				time.Sleep(minHedgeDelay)
				reads.checkResults(t, nameCount, nil)
				writes.checkResults(t, 0, nil)

				testCase.endWrites(n)
				reads.checkResults(t, nameCount, nil)
				writes.checkResults(t, nameCount, testCase.expectedErr)
			})
		})
	}
}

// blockingCallback stalls the loop until it is closed.
type blockingCallback chan struct{}

func (released blockingCallback) HandleResult(*Operation) { <-released }

func TestAsyncOperationKeepsItsOwnTimeoutWhileTheLoopIsStalled(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		released := make(blockingCallback)
		n.coordinator.SubmitAsync(AsyncInput{Kind: KindGet, Name: "driver"}, released)
		time.Sleep(DefaultTimeout / 2)
		var earlier, later resultRecorder
		// While this operation is pending, no caller runs an iteration.
		n.coordinator.SubmitAsync(AsyncInput{Kind: KindGet, Name: "driver"}, &earlier)
		time.Sleep(DefaultTimeout)

		n.coordinator.SubmitAsync(AsyncInput{Kind: KindGet, Name: "driver"}, &earlier)
		time.Sleep(2 * DefaultTimeout)
		n.coordinator.SubmitAsync(AsyncInput{Kind: KindGet, Name: "driver"}, &later)
		close(released)
		earlier.checkResults(t, 2, register.ErrUnavailable)
		time.Sleep(DefaultTimeout - time.Nanosecond)
		later.checkResults(t, 0, nil)
		time.Sleep(2 * minExpirySpacing)
		later.checkResults(t, 1, register.ErrUnavailable)
	})
}
