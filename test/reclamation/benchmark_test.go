package reclamation_test

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var (
	nameCountFlag   = flag.Int("names", 20_000_000, "number of names to create and delete")
	nameRateFlag    = flag.Int("names-per-second", 20_000, "rate at which names are created and deleted")
	driverCountFlag = flag.Int("drivers", 50_000, "number of drivers, each with one operation per second")
	groupCountFlag  = flag.Int("groups", 1, "number of groups")
	ttlFlag         = flag.Duration("ttl", 0, "let the names of BenchmarkChurn expire after this time, and delete none")
)

// BenchmarkChurn creates and deletes names under a memory limit of 64 MiB per node, beside the load of quoreg bench.
// It prints the peak usage of any node in each tenth of the run, and then the report of that load.
func BenchmarkChurn(b *testing.B) {
	const reportCount = 10
	c := startCluster(b,
		localcluster.Options{GroupCount: *groupCountFlag, NodeFlags: []string{"--max-memory-bytes=64MiB"}})
	duration := time.Duration(*nameCountFlag) * time.Second / time.Duration(*nameRateFlag)
	var load localcluster.CommandResult
	var refusalCount atomic.Int64
	var tasks errgroup.Group
	tasks.Go(func() (err error) {
		load, err = c.RunCommand(b.Context(), "bench", "--max-p99=20ms",
			fmt.Sprint("--records=", *driverCountFlag), fmt.Sprint("--duration=", duration))
		return err
	})
	tasks.Go(func() error { return c.churnNames(*nameCountFlag/namesPerBatch, duration, &refusalCount) })
	fmt.Println("peak MiB: table resident disk")
	for range reportCount {
		c.printPeaks(duration/reportCount,
			"quoreg_node_memory_bytes", "process_resident_memory_bytes", "quoreg_node_disk_bytes")
	}
	err := tasks.Wait()
	fmt.Print(load.Stdout)
	fmt.Printf("%d batches were refused; the first group ran %d cycles\n",
		refusalCount.Load(), c.getStatus().Groups[0].ReclamationCycleCount)
	testkit.RequireNoError(b, err)
	time.Sleep(*ttlFlag)
	if result, err := c.RunCommand(b.Context(), "scan", "trip/"); result.Stdout != "" || err != nil {
		b.Fatalf("scan of the deleted names = %.100q, %v, expected no name", result.Stdout, err)
	}
}

// churnNames creates and deletes batchCount batches at a constant rate. It repeats a batch that is refused for space.
func (c *testCluster) churnNames(batchCount int, duration time.Duration, refusalCount *atomic.Int64) error {
	batches, ctx := errgroup.WithContext(c.t.Context())
	batches.SetLimit(64)
	var expiry abd.Expiry
	if *ttlFlag > 0 {
		expiry = abd.ExpireAfter(uint64(ttlFlag.Microseconds()))
	}
	for batchIndex, startTime := 0, time.Now(); batchIndex < batchCount && ctx.Err() == nil; batchIndex++ {
		time.Sleep(duration/time.Duration(batchCount)*time.Duration(batchIndex) - time.Since(startTime))
		batches.Go(func() error {
			_, err := c.runExpiringBatch(coordinator.KindPut, batchIndex, expiry)
			deadline := time.Now().Add(testkit.Timeout)
			for errors.Is(err, register.ErrNoSpace) && time.Now().Before(deadline) {
				refusalCount.Add(1)
				time.Sleep(time.Second)
				_, err = c.runExpiringBatch(coordinator.KindPut, batchIndex, expiry)
			}
			if expiry != 0 {
				return err
			}
			foundCount, deleteErr := c.runBatch(coordinator.KindDelete, batchIndex)
			if err := errors.Join(err, deleteErr); err != nil || foundCount == namesPerBatch {
				return err
			}
			return fmt.Errorf("batch %d had %d names at its deletion, expected %d", batchIndex, foundCount,
				namesPerBatch)
		})
	}
	return batches.Wait()
}

// printPeaks prints, in MiB, the highest value that any node reports for each metric during duration.
func (c *testCluster) printPeaks(duration time.Duration, metricNames ...string) {
	peaks := make([]float64, len(metricNames))
	for deadline := time.Now().Add(duration); time.Until(deadline) > 0; time.Sleep(time.Second) {
		for _, node := range c.Nodes {
			metrics, err := node.FetchHTTP(c.t.Context(), "/metrics")
			testkit.RequireNoError(c.t, err)
			for index, name := range metricNames {
				var byteCount float64
				_, sample, _ := strings.Cut(metrics, "\n"+name+" ")
				_, err := fmt.Sscan(sample, &byteCount)
				testkit.RequireNoError(c.t, err)
				peaks[index] = max(peaks[index], byteCount/(1<<20))
			}
		}
	}
	fmt.Printf("%.0f\n", peaks)
}
