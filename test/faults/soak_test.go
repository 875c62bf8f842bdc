package faults

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var (
	soakDuration = flag.Duration("soak-duration", 0, "run TestSoak for this long")
	soakSeed     = flag.Uint64("soak-seed", 1, "seed of the fault schedule of TestSoak")
)

const (
	// A round has its own history, which bounds the memory of the test.
	faultsPerRound = 4
	minRoundCount  = 6
	// maxFaultDuration exceeds the recovery grace period and the timeout of a silent connection.
	maxFaultDuration = 4 * time.Second
	driverCount      = 20_000
	driverBatchSize  = 500
	// maxGrowthRatio is the allowed growth of a resource from the second to the last third of the rounds, in addition
	// to its tolerance. The first third is warm-up.
	maxGrowthRatio = 1.25
)

// resourceSeries holds, for each round, the highest use of a resource by any node.
type resourceSeries struct {
	name      string
	tolerance float64
	measure   func(c *testCluster, index int) float64
	samples   []float64
}

// soakRun is the state of TestSoak.
type soakRun struct {
	*testCluster
	random      *rand.Rand
	faultCounts map[string]int
}

// TestSoak injects random faults under load. Member A is paused and partitioned but never restarted, so that a leak
// accumulates in it.
func TestSoak(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("enable with: go test ./test/faults -run TestSoak -v -timeout 0 -soak-duration 30m")
	}
	requireLinux(t)
	s := &soakRun{testCluster: startProxiedCluster(t), random: rand.New(rand.NewPCG(*soakSeed, 0)), faultCounts: map[string]int{}}
	resources := []*resourceSeries{
		{name: "RSS in MB", tolerance: 8, measure: func(c *testCluster, index int) float64 { return c.getMetric(index, residentBytesSeries) / 1e6 }},
		{name: "disk in MB", tolerance: 8, measure: func(c *testCluster, index int) float64 { return float64(c.measureDiskBytes(index)) / 1e6 }},
		{name: "open files", tolerance: 8, measure: func(c *testCluster, index int) float64 { return c.getMetric(index, openFilesSeries) }},
	}
	client, drivers := s.dialClient(), newEntries(formatNames("driver/", driverCount), smallValueBytes)
	var markers []quoreg.Entry // One for each round, written once.
	startedAt, checkedCount := time.Now(), 0
	for len(markers) < minRoundCount || time.Since(startedAt) < *soakDuration {
		markers = append(markers, newEntries([]string{fmt.Sprint("marker/", len(markers))}, smallValueBytes)...)
		testkit.RequireNoError(t, errors.Join(client.PutMany(t.Context(), markers[len(markers)-1:])...))
		checkedCount += s.runRound(len(markers), client, drivers)
		expectEntries(t, client, markers)
		for _, series := range resources {
			series.addSample(s.testCluster)
		}
	}
	stats := client.Stats()
	for _, series := range resources {
		series.checkGrowth(t)
	}
	t.Logf("faults: %v", s.faultCounts)
	t.Logf("seed=%d duration=%v rounds=%d linearizable_operations=%d driver_writes=%d driver_reads=%d passed=%t",
		*soakSeed, time.Since(startedAt).Round(time.Second), len(markers), checkedCount, stats.WriteCount, stats.ReadCount, !t.Failed())
}

// runRound injects faults under a new workload, and returns the number of operations in its history.
func (s *soakRun) runRound(round int, client *quoreg.Client, drivers []quoreg.Entry) (operationCount int) {
	t := s.t
	batches := slices.Collect(slices.Chunk(drivers, driverBatchSize))
	writeBatch := func(batch []quoreg.Entry) {
		for _, entry := range batch {
			entry.Value[len(entry.Value)-1]++
		}
		if err := cmp.Or(client.PutMany(t.Context(), batch)...); err != nil {
			t.Errorf("PutMany: %v", err)
		}
	}
	if round == 1 {
		for _, batch := range batches {
			writeBatch(batch)
		}
	}
	load := startWorkload(s.testCluster, workloadOptions{prefix: fmt.Sprintf("round-%d/", round), interruptsCalls: round%2 == 0})
	// The drivers have one writer, so each read must return the last write. Their volume keeps compaction running.
	load.startCaller(func() {
		batch := batches[rand.N(len(batches))]
		expectEntries(t, client, batch)
		writeBatch(batch)
		time.Sleep(callInterval)
	})
	for range faultsPerRound {
		s.injectFault(load)
	}
	operationCount = load.finishAndCheck()
	for _, name := range load.names {
		testkit.RequireNoError(t, client.Delete(t.Context(), name))
	}
	return operationCount
}

// injectFault begins and ends one random fault.
func (s *soakRun) injectFault(load *workload) {
	duration := time.Duration(s.random.Int64N(int64(maxFaultDuration)))
	fault, maxNodeCount := allOutages[s.random.IntN(len(allOutages))], 4
	if s.random.IntN(3) == 0 {
		damage := allDiskFaults[s.random.IntN(len(allDiskFaults))]
		fault, maxNodeCount = outage{name: damage.name, begin: damage.killAndDamage, end: (*testCluster).recoverNodes}, 2
	}
	indexes := s.random.Perm(len(allMembers))
	if !fault.needsProxies && fault.name != pauseOutage.name {
		indexes = excludeIndexes(indexes, memberA)
	}
	indexes = indexes[:min([]int{1, 2, 2, 2, 3, 4}[s.random.IntN(6)], maxNodeCount)]
	s.faultCounts[fault.name]++
	defer func() {
		if s.t.Failed() {
			s.t.Logf("seed %d failed during %s of nodes %v", *soakSeed, fault.name, indexes)
		}
	}()
	fault.begin(s.testCluster, indexes...)
	time.Sleep(duration)
	if len(indexes) <= 2 {
		load.waitForProgress()
	}
	fault.end(s.testCluster, indexes...)
}

// expectEntries may be called from any goroutine.
func expectEntries(t *testing.T, client *quoreg.Client, expected []quoreg.Entry) {
	var names []string
	for _, entry := range expected {
		names = append(names, entry.Name)
	}
	for index, actual := range client.GetMany(t.Context(), names) {
		if actual.Err != nil || !bytes.Equal(actual.Value, expected[index].Value) {
			t.Errorf("GetMany(%q) = %q, %v, expected %q", names[index], actual.Value, actual.Err, expected[index].Value)
			return
		}
	}
}

func (c *testCluster) measureDiskBytes(index int) (totalBytes int64) {
	for _, path := range c.listFiles(index, "*") {
		if info, err := os.Stat(path); err == nil { // Compaction may have removed the file.
			totalBytes += info.Size()
		}
	}
	return totalBytes
}

func (r *resourceSeries) addSample(c *testCluster) {
	highest := 0.0
	for _, index := range allMembers {
		highest = max(highest, r.measure(c, index))
	}
	r.samples = append(r.samples, highest)
}

func (r *resourceSeries) checkGrowth(t *testing.T) {
	var medians [3]float64
	for third := range medians {
		sorted := slices.Sorted(slices.Values(r.samples[third*len(r.samples)/3 : (third+1)*len(r.samples)/3]))
		medians[third] = sorted[len(sorted)/2]
	}
	t.Logf("%s of the largest node: median of each third=%.0f peak=%.0f", r.name, medians, slices.Max(r.samples))
	if limit := medians[1]*maxGrowthRatio + r.tolerance; medians[2] > limit {
		t.Errorf("%s in the last third = %.0f, expected at most %.0f", r.name, medians[2], limit)
	}
}
