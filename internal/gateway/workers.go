package gateway

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
)

// workerPolicy runs the iterations of the dispatcher, and decides how many goroutines share each one. While the dispatcher
// has idle time, it shares only long iterations, which saves wakeups. While it has none, it shares ever shorter ones.
type workerPolicy struct {
	meanTurnTime    pacing.MovingAverage
	workerTime      time.Duration // The work for which an iteration gets one more goroutine.
	windowStartTime time.Duration
	windowBusyTime  time.Duration
}

// serveReadyConnections returns when every connection of ready has begun its turn. It does not wait for the other workers.
func (p *workerPolicy) serveReadyConnections(ready []*connection) {
	startTime := platform.System{}.Now()
	turnCount := len(ready)
	if workerCount := p.countWorkers(len(ready)); workerCount > 1 {
		shared := &workQueue{connections: slices.Clone(ready)}
		for range workerCount - 1 {
			go shared.serveConnections()
		}
		turnCount = shared.serveConnections()
	} else {
		for _, current := range ready {
			current.runTurn()
		}
	}
	p.recordIteration(turnCount, startTime, platform.System{}.Now())
}

func (p *workerPolicy) countWorkers(turnCount int) int {
	if usefulCount := int(time.Duration(turnCount) * p.meanTurnTime.Mean() / p.workerTime); usefulCount > 1 {
		return min(usefulCount, turnCount, runtime.GOMAXPROCS(0))
	}
	return 1
}

// recordIteration takes the number of turns that the dispatcher ran itself.
func (p *workerPolicy) recordIteration(turnCount int, startTime, endTime time.Duration) {
	if turnCount > 0 {
		turnTime := min((endTime-startTime)/time.Duration(turnCount), maxWorkerTime)
		p.meanTurnTime.AddSample(turnTime)
	}
	p.windowBusyTime += endTime - startTime
	windowTime := endTime - p.windowStartTime
	switch {
	case windowTime < utilizationWindow:
		return
	case p.windowBusyTime > windowTime*2/3:
		p.workerTime = max(p.workerTime/2, minWorkerTime)
	case p.windowBusyTime < windowTime/2:
		p.workerTime = min(p.workerTime*2, maxWorkerTime)
	}
	p.windowStartTime, p.windowBusyTime = endTime, 0
}

// workQueue divides the turns of an iteration among goroutines.
type workQueue struct {
	connections []*connection
	takenCount  atomic.Int64
}

func (r *workQueue) serveConnections() (turnCount int) {
	for ; ; turnCount++ {
		index := int(r.takenCount.Add(1)) - 1
		if index >= len(r.connections) {
			return turnCount
		}
		r.connections[index].runTurn()
	}
}
