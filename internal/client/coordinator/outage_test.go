package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// fillBatchSlots submits calls that get no answer, so that later ones wait. It returns their queue.
func (n *scriptedNetwork) fillBatchSlots() *taskQueue {
	for range maxInFlightBatches {
		n.submitCall(KindGet, 1, nil)
		time.Sleep(flushDelay)
	}
	synctest.Wait()
	return &n.coordinator.loops[0].groups.all[0].queue
}

func TestF68BacklogIsSentInSmallBatchesUntilTheGroupAnswers(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		n.fillBatchSlots()
		backlog := n.submitCall(KindGet, wire.MaxBatchEntries, nil)
		time.Sleep(DefaultTimeout - 8*flushDelay)
		synctest.Wait()
		batches := n.coordinator.loops[0].groups.sets[0].batches
		if actual := batches[len(batches)-1].sections[0].entryCount; actual != maxOutageEntryCount {
			t.Errorf("entryCount = %d during the outage, expected %d", actual, maxOutageEntryCount)
		}
		for range 2 {
			n.answerAll(wire.KindQuery)
			time.Sleep(3 * flushDelay)
		}
		backlog.checkOutcome(t)
	})
}

func TestF68BacklogIsCompactedOnlyWhenMostOfItHasEnded(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		queue := n.fillBatchSlots()
		n.submitCall(KindGet, 100, nil)
		for _, testCase := range []struct{ canceledCount, expected int }{{1, 101}, {200, 100}} {
			canceled := n.submitCall(KindGet, testCase.canceledCount, nil)
			n.coordinator.Cancel(&canceled.Call)
			time.Sleep(2 * maxRetryDelay)
			canceled.checkOutcome(t, register.ErrUnavailable)
			if actual := len(queue.waiting[abd.PhaseQuery]); actual != testCase.expected {
				t.Errorf("waiting tasks = %d after %d were canceled, expected %d",
					actual, testCase.canceledCount, testCase.expected)
			}
		}
	})
}
