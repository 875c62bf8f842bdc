package admin_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

var (
	operationRateFlag = flag.Int("operation-rate", 40_000, "operations per second of BenchmarkLargeGroup")
	workSecondsFlag   = flag.Int("work-seconds", 20, "seconds of BenchmarkLargeGroup from the start of the work")
)

// BenchmarkLargeGroup rewrites 5% of the records of one group, and reports the p99 before and during background work.
// The case compaction runs no command, and needs enough writes to fill 1.5 times the size of the records.
func BenchmarkLargeGroup(b *testing.B) {
	const tombstoneCount, matchCount = 20_000, 10
	for _, work := range []string{"compaction", "scan", "reclaim", "move"} {
		b.Run(work, func(b *testing.B) {
			for b.Loop() {
				c := startCluster(b, localcluster.Options{})
				c.requireExit(0, "", "bench", "run", "--records", strconv.Itoa(*recordCountFlag*95/100), "--name-prefix=c/",
					"--value-size=16", "--mode=batch", "--rate=1000", "--duration=1s", "--warmup=0s", "--timeout=20s")
				var arguments []string
				switch work {
				case "scan":
					c.putRecords(matchCount)
					arguments = []string{"scan", recordPrefix}
				case "reclaim":
					c.deleteNames(tombstoneCount)
					arguments = []string{"reclaim", "--min-age=10s"}
				case "move":
					arguments = []string{"group", "add", joinAddresses(c.addNodes(localcluster.NodesPerGroup)...)}
				}
				c.measureBesideLoad(b, arguments)
				c.Close()
			}
		})
	}
}

// deleteNames deletes the first count of the names that BenchmarkLargeGroup does not rewrite.
func (c *testCluster) deleteNames(count int) {
	client := c.dialClient()
	var deletes errgroup.Group
	deletes.SetLimit(100)
	for index := range count {
		deletes.Go(func() error { return client.Delete(c.t.Context(), fmt.Sprintf("c/%08d", index)) })
	}
	c.requireSuccess(deletes.Wait())
}

// measureBesideLoad runs the command with arguments, if there are any, after steadySeconds of load.
func (c *testCluster) measureBesideLoad(b *testing.B, arguments []string) {
	const preparationSeconds, steadySeconds = 6, 5
	startTime := time.Unix(time.Now().Unix()+preparationSeconds, 0)
	var measured report.Report
	var generator errgroup.Group
	generator.Go(func() error {
		result, err := c.RunCommand(b.Context(), "bench", "run", "--json", "--mode=batch", "--name-prefix=hot/",
			fmt.Sprintf("--records=%d", *recordCountFlag/20), fmt.Sprintf("--rate=%d", *operationRateFlag),
			fmt.Sprintf("--start-at=%d", startTime.Unix()), fmt.Sprintf("--duration=%ds", steadySeconds+*workSecondsFlag))
		return errors.Join(err, json.Unmarshal([]byte(result.Stdout), &measured))
	})
	time.Sleep(time.Until(startTime.Add(steadySeconds * time.Second)))
	workSeconds, commandTime := *workSecondsFlag, time.Now()
	if len(arguments) > 0 {
		c.requireExit(0, "", arguments...)
		b.ReportMetric(time.Since(commandTime).Seconds(), "command-s")
		workSeconds = min(workSeconds, int(time.Since(commandTime)/time.Second)+1)
	}
	c.requireSuccess(generator.Wait())
	for phase, seconds := range map[string][]report.Window{
		"steady": measured.Seconds[:steadySeconds], "work": measured.Seconds[steadySeconds:][:workSeconds],
	} {
		for kind, isWrite := range map[string]bool{"read": false, "write": true} {
			var p99s []float64
			for _, second := range seconds {
				p99s = append(p99s, float64(second.GetSeries(isWrite).GetQuantile(0.99)))
			}
			slices.Sort(p99s)
			b.ReportMetric(p99s[len(p99s)/2], fmt.Sprintf("%s-%s-p99-ms", phase, kind))
			b.ReportMetric(slices.Max(p99s), fmt.Sprintf("%s-%s-worst-p99-ms", phase, kind))
		}
	}
}
