package faults

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const querySeries = "quoreg_node_queries_total"

// Blocking fdatasync needs privileges, so a proxy produces what coordinators observe of a stalled disk: the member
// answers queries promptly with old tags and acknowledges no store. The simulator stalls the sync itself.
func TestF10OperationsFinishWhileMembersAnswerOnlyQueries(t *testing.T) {
	t.Parallel()
	c := startProxiedCluster(t)
	load := startWorkload(c, workloadOptions{})
	for first := range allMembers {
		second := (first + 1) % len(allMembers)
		countQueries := func() float64 { return c.getMetric(first, querySeries) + c.getMetric(second, querySeries) }
		c.network.dropStores(first, second)
		load.waitForProgress()
		initialCount := countQueries()
		testkit.WaitUntil(t, "a stale member answers a query", func() bool { return countQueries() > initialCount })
		load.waitForProgress()
	}
	load.finishAndCheck()
}

func TestP7HotRecordIsLinearizableAndItsNeighborsProgress(t *testing.T) {
	t.Parallel()
	const writerCount, readerCount, minReadCount, readsPerName = 8, 6, 3000, 500
	c := startCluster(t, localcluster.Options{})
	load := startWorkload(c, workloadOptions{})
	var readCount atomic.Int64
	// The hot name changes, because the time to check a name is quadratic in the number of its operations.
	getHotName := func() string { return fmt.Sprint("stadium/", readCount.Load()/readsPerName) }
	for index := range writerCount {
		load.startCaller(func() {
			load.runPut(t.Context(), load.clients[index%workloadClientCount], getHotName())
			time.Sleep(5 * callInterval)
		})
	}
	for index := range readerCount {
		load.startCaller(func() {
			load.runGet(t.Context(), load.clients[index%workloadClientCount], getHotName())
			readCount.Add(1)
		})
	}
	for _, pausedIndexes := range [][]int{nil, {memberA, memberB}} {
		c.pauseNodes(pausedIndexes...)
		for target := readCount.Load() + minReadCount; readCount.Load() < target; {
			load.waitForProgress()
		}
	}
	load.finishAndCheck()
}

func TestP7ConcurrentReadsOfAHotRecordShareQueries(t *testing.T) {
	t.Parallel()
	const readCount = quoreg.MaxNamesPerRequest
	c := startCluster(t, localcluster.Options{})
	client := c.dialClient()
	putValue(t, client, "stadium", "position")
	for _, result := range client.GetMany(t.Context(), slices.Repeat([]string{"stadium"}, readCount)) {
		if result.Err != nil || string(result.Value) != "position" {
			t.Fatalf("GetMany = %q, %v, expected %q", result.Value, result.Err, "position")
		}
		clear(result.Value) // Each result has its own buffer.
	}
	for _, index := range allMembers {
		if actual := int(c.getMetric(index, querySeries)); actual > readCount/10 {
			t.Errorf("names queried at node %d for %d reads = %d, expected at most %d", index, readCount, actual, readCount/10)
		}
	}
}
