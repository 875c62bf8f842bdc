package gateway

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
)

// iterationRunner runs the turns of each iteration, and shares them among goroutines. Each goroutine costs a
// wakeup, so it shares a short iteration only if the dispatcher is nearly saturated.
type iterationRunner struct {
	meanTurnTime pacing.MovingAverage
	concurrency  pacing.ConcurrencyPolicy
	// neededWorkerCount is the number of goroutines that concurrency has chosen for the dispatcher's utilization.
	neededWorkerCount int
	windowStartTime   time.Duration
	windowBusyTime    time.Duration
}

// serveReadyConnections returns when every connection of ready has begun its turn. It does not wait for the other
// workers. ownsReactor means that one thread has recently sufficed for the whole gateway.
func (r *iterationRunner) serveReadyConnections(ready []*connection, ownsReactor bool) {
	startTime := platform.System{}.Now()
	turnCount := len(ready)
	if workerCount := r.countWorkers(len(ready), ownsReactor); workerCount > 1 {
		shared := &workQueue{connections: slices.Clone(ready)}
		for range workerCount - 1 {
			go shared.serveConnections()
		}
		turnCount = shared.serveConnections()
	} else {
		for index, current := range ready {
			prefetchLaterTurns(ready[index+1:])
			current.runOrPostponeTurn()
		}
	}
	r.recordIteration(turnCount, startTime, platform.System{}.Now())
}

func (r *iterationRunner) countWorkers(turnCount int, ownsReactor bool) int {
	workTime := time.Duration(turnCount) * r.meanTurnTime.Mean()
	if ownsReactor && workTime < maxOwnedIterationTime {
		return 1
	}
	if count := max(int(workTime/maxWorkerTime), min(int(workTime/minWorkerTime), r.neededWorkerCount)); count > 1 {
		return min(count, turnCount, runtime.GOMAXPROCS(0))
	}
	return 1
}

// recordIteration takes the number of turns that the dispatcher ran itself.
func (r *iterationRunner) recordIteration(turnCount int, startTime, endTime time.Duration) {
	if turnCount > 0 {
		turnTime := min((endTime-startTime)/time.Duration(turnCount), maxWorkerTime)
		r.meanTurnTime.AddSample(turnTime)
	}
	r.windowBusyTime += endTime - startTime
	if windowTime := endTime - r.windowStartTime; windowTime >= pacing.UtilizationWindow {
		utilization := float64(r.windowBusyTime) / float64(windowTime)
		r.neededWorkerCount = r.concurrency.ChooseCount(r.neededWorkerCount, runtime.GOMAXPROCS(0), utilization)
		r.windowStartTime, r.windowBusyTime = endTime, 0
	}
}

// workQueue divides the turns of an iteration among goroutines.
type workQueue struct {
	connections []*connection
	takenCount  atomic.Int64
}

func (q *workQueue) serveConnections() (turnCount int) {
	for ; ; turnCount++ {
		index := int(q.takenCount.Add(1)) - 1
		if index >= len(q.connections) {
			return turnCount
		}
		q.connections[index].runOrPostponeTurn()
	}
}
