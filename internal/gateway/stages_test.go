package gateway

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

func TestStagesAddUpToTheTimeInTheGateway(t *testing.T) {
	const second = time.Second
	answered := &batch{accesses: make([]access, 10)}
	answered.stamp.InputDelay, answered.stamp.ParseTime = 1*second, 100*second
	answered.submitTime = 102 * second
	answered.trace = coordinator.Trace{Queue: 3 * second, Query: 6 * second, Store: 7 * second}
	var histograms stageHistograms
	histograms.recordBatch(answered, 126*second)
	for stage, expected := range [stageCount]float64{10, 50, 60, 70, 80} {
		if actual := histograms.takeSnapshot()[stage].SumSeconds; actual != expected {
			t.Errorf("stage %s has a sum of %v s, expected %v", StageNames[stage], actual, expected)
		}
	}
}

func TestStagesCountEachNameOfDataCommands(t *testing.T) {
	server := startServer(t, Config{})
	client := connectClient(t, server)
	client.RunCommand("PING")
	client.RunCommand("SET", "a", "1")
	client.RunCommand("MGET", "a", "b", "c")
	stats := server.Stats()
	for stage, name := range StageNames {
		var readCount, writeCount uint64
		for index, count := range stats.ReadStages[stage].Counts {
			readCount += count
			writeCount += stats.WriteStages[stage].Counts[index]
		}
		if readCount != 3 || writeCount != 1 {
			t.Errorf("stage %s has %d reads and %d writes, expected 3 and 1", name, readCount, writeCount)
		}
	}
}
