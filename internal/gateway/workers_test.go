package gateway

import (
	"runtime"
	"slices"
	"testing"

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

	policy := workerPolicy{meanTurnTime: pacing.MovingAverage(maxWorkerTime), workerTime: minWorkerTime}
	shared := ready[connectionCount/2:]
	if actual := policy.countWorkers(len(shared)); actual != workerCount {
		t.Fatalf("countWorkers(%d) = %d, expected %d", len(shared), actual, workerCount)
	}
	policy.serveReadyConnections(shared)
	waitUntil(t, "every connection has had a turn", func() bool { return !slices.ContainsFunc(shared, isUnserved) })
}
