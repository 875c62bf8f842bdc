package gateway

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
)

func TestF65WorkersServeEveryReadyConnection(t *testing.T) {
	const connectionCount, workerCount = 1000, 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(workerCount))
	server := startServer(t, Config{})
	ready := make([]*connection, connectionCount)
	for index := range ready {
		ready[index] = &connection{server: server, phase: phaseClosed}
		ready[index].linkParts()
	}
	isUnserved := func(current *connection) bool { return current.notifier.events.Load() != 0 }

	alone := workQueue{connections: ready[:connectionCount/2]}
	alone.serveConnections()
	if index := slices.IndexFunc(alone.connections, isUnserved); index >= 0 {
		t.Fatalf("connection %d had no turn, expected one for each", index)
	}

	runner := iterationRunner{meanTurnTime: pacing.MovingAverage(maxWorkerTime)}
	shared := ready[connectionCount/2:]
	if actual := runner.countWorkers(len(shared), true); actual != workerCount {
		t.Fatalf("countWorkers(%d) = %d, expected %d", len(shared), actual, workerCount)
	}
	runner.serveReadyConnections(shared, true)
	waitUntil(t, "every connection has had a turn", func() bool { return !slices.ContainsFunc(shared, isUnserved) })
}

func TestShortIterationsAreSharedOnlyWhileDispatcherIsSaturated(t *testing.T) {
	const turnCount, iterationTime, processorCount = 20, 200 * time.Microsecond, 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
	runner := iterationRunner{neededWorkerCount: 1}
	var now time.Duration
	for _, testCase := range []struct {
		idleTime time.Duration
		expected int
	}{{9 * iterationTime, 1}, {0, processorCount}, {9 * iterationTime, 1}} {
		for endTime := now + 3*time.Second; now < endTime; now += iterationTime + testCase.idleTime {
			runner.recordIteration(turnCount, now, now+iterationTime)
		}
		if actual := runner.countWorkers(turnCount, false); actual != testCase.expected {
			t.Errorf("countWorkers(%d) with idleTime=%v = %d, expected %d",
				turnCount, testCase.idleTime, actual, testCase.expected)
		}
		if actual := runner.countWorkers(turnCount, true); actual != 1 {
			t.Errorf("countWorkers(%d) of the reactor's owner = %d, expected 1", turnCount, actual)
		}
	}
}
