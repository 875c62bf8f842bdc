package reclamation_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var expiringCountFlag = flag.Int("expiring-names", 1_000_000, "number of names that expire at the same time")

func (c *testCluster) countNames() int64 {
	counts, err := c.client.CountNames(c.t.Context())
	testkit.RequireNoError(c.t, err)
	return counts.Total
}

func TestNodesExpireValuesAcrossARestart(t *testing.T) {
	const keptBatch, expiringBatch = 0, 1
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	for batchIndex, ttl := range []time.Duration{keptBatch: time.Hour, expiringBatch: time.Second} {
		_, err := c.runExpiringBatch(coordinator.KindPut, batchIndex, abd.ExpireAfter(uint64(ttl.Microseconds())))
		testkit.RequireNoError(t, err)
	}
	for _, node := range c.Nodes {
		testkit.RequireNoError(t, node.Kill())
	}
	for _, node := range c.Nodes {
		testkit.RequireNoError(t, node.Start())
	}
	testkit.WaitUntil(t, "the nodes have expired one batch", func() bool { return c.countNames() == namesPerBatch })
	c.requireFound(coordinator.KindGet, keptBatch, namesPerBatch)
	c.requireFound(coordinator.KindGet, expiringBatch, 0)
}

// BenchmarkMassExpiry gives many names one deadline, and prints the count of names from then on. The load of quoreg
// bench runs on other names, and is measured from that deadline until the target of 10 s.
func BenchmarkMassExpiry(b *testing.B) {
	const loadDuration, target = 15 * time.Second, 10 * time.Second
	c := startCluster(b, localcluster.Options{GroupCount: *groupCountFlag})
	deadline := time.Now().Add(loadDuration + target).Truncate(time.Second)
	var tasks errgroup.Group
	tasks.SetLimit(64)
	for batchIndex := range *expiringCountFlag / namesPerBatch {
		tasks.Go(func() error {
			_, err := c.runExpiringBatch(coordinator.KindPut, batchIndex, abd.ExpireAt(uint64(deadline.UnixMicro())))
			return err
		})
	}
	testkit.RequireNoError(b, tasks.Wait())
	var load localcluster.CommandResult
	tasks.Go(func() (err error) {
		load, err = c.RunCommand(b.Context(), "bench", "--max-p99=20ms", fmt.Sprint("--records=", *driverCountFlag),
			fmt.Sprint("--duration=", target), fmt.Sprint("--start-at=", deadline.Unix()))
		return err
	})
	time.Sleep(time.Until(deadline))
	for remainingCount := 1; remainingCount > 0 && time.Since(deadline) < testkit.Timeout; {
		remainingCount = int(c.countNames()) - *driverCountFlag
		fmt.Printf("%d names remain after %v\n", remainingCount, time.Since(deadline).Round(10*time.Millisecond))
		time.Sleep(time.Second / 2)
	}
	err := tasks.Wait()
	fmt.Print(load.Stdout)
	testkit.RequireNoError(b, err)
	if result, err := c.RunCommand(b.Context(), "scan", "trip/"); result.Stdout != "" || err != nil {
		b.Fatalf("scan of the expired names = %.100q, %v, expected no name", result.Stdout, err)
	}
}
