package admin_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

const (
	catchUpWriteRate = 30_000
	catchUpOutage    = 5 * time.Second
	catchUpTimeout   = 2 * time.Minute
)

var catchUpFaultsFlag = flag.String("catch-up-faults", "restart,outage,pause,wipe", "faults of BenchmarkCatchUp")

// BenchmarkCatchUp reports how long a member of one group with -record-count records needs after a fault, while
// clients rewrite them at catchUpWriteRate. An outage is a restart after catchUpOutage, and a pause lasts as long.
func BenchmarkCatchUp(b *testing.B) {
	for b.Loop() {
		c := startCluster(b, localcluster.Options{})
		stopLoad := c.startCatchUpLoad()
		for index, fault := range strings.Split(*catchUpFaultsFlag, ",") {
			time.Sleep(2 * time.Second)
			node := c.Nodes[index%len(c.Nodes)]
			if fault == "pause" {
				b.ReportMetric(c.measureRepair(node).Seconds(), "pause-repair-s")
				continue
			}
			c.killNodes(node)
			switch fault {
			case "outage":
				time.Sleep(catchUpOutage)
			case "wipe":
				c.requireSuccess(node.Wipe())
			}
			c.requireSuccess(node.Start())
			c.pollUntil("the node serves", func() bool {
				_, err := node.FetchHTTP(b.Context(), "/readyz")
				return err == nil
			})
			b.ReportMetric(c.readLoggedDuration(node, `replay finished.* duration`).Seconds(), fault+"-replay-s")
			b.ReportMetric(c.readLoggedDuration(node, `transfer_duration`).Seconds(), fault+"-transfer-s")
		}
		stopLoad()
		c.Close()
	}
}

// startCatchUpLoad returns once the records exist. stop fails if the load has had a wrong answer.
func (c *testCluster) startCatchUpLoad() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	command := c.NewCommand(ctx, "bench", "run", "--mode=batch", "--duration=1h", "--sampled-records=8", "--json",
		fmt.Sprint("--records=", *recordCountFlag), fmt.Sprint("--rate=", 4*catchUpWriteRate))
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	results := make(chan localcluster.CommandResult, 1)
	go func() {
		result, _ := c.RunPreparedCommand(command) // An interrupted run has an error, and still reports its verdict.
		results <- result
	}()
	c.pollUntil("the records exist", func() bool {
		return c.readMetric(c.Nodes[0], "quoreg_node_records") >= float64(*recordCountFlag)
	})
	return func() {
		cancel()
		if result := <-results; !regexp.MustCompile(`"is_correct": ?true`).MatchString(result.Stdout) {
			c.t.Fatalf("bench run has no correct verdict: %.2000s\n%s", result.Stdout, result.Stderr)
		}
	}
}

// measureRepair returns the time from the end of a pause until repair has copied 80% of the stores that node missed.
func (c *testCluster) measureRepair(node *localcluster.Server) time.Duration {
	countRepaired := func() float64 { return c.readMetric(node, "quoreg_node_repaired_records_total") }
	expectedCount := countRepaired() + 0.8*catchUpWriteRate*catchUpOutage.Seconds()
	c.requireSuccess(node.Pause())
	time.Sleep(catchUpOutage)
	c.requireSuccess(node.Resume())
	startTime := time.Now()
	c.pollUntil("the node is repaired", func() bool { return countRepaired() >= expectedCount })
	return time.Since(startTime)
}

// pollUntil is testkit.WaitUntil for conditions that take longer, and that are too costly to check often.
func (c *testCluster) pollUntil(description string, isMet func() bool) {
	for deadline := time.Now().Add(catchUpTimeout); !isMet(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("waited %v until %s", catchUpTimeout, description)
		}
	}
}

func (c *testCluster) readMetric(node *localcluster.Server, name string) (value float64) {
	metrics, err := node.FetchHTTP(c.t.Context(), "/metrics")
	c.requireSuccess(err)
	_, err = fmt.Sscan(c.findLastMatch(metrics, `\n`+name+`(?:\{.*\})? (\S+)`), &value)
	c.requireSuccess(err)
	return value
}

func (c *testCluster) readLoggedDuration(node *localcluster.Server, keyPattern string) time.Duration {
	log, err := os.ReadFile(node.LogPath)
	c.requireSuccess(err)
	duration, err := time.ParseDuration(c.findLastMatch(string(log), keyPattern+`=(\S+)`))
	c.requireSuccess(err)
	return duration
}

// findLastMatch returns the first group of the last match of pattern.
func (c *testCluster) findLastMatch(text, pattern string) string {
	for _, match := range slices.Backward(regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1)) {
		return match[1]
	}
	c.t.Fatalf("no match of %q in %.2000q", pattern, text)
	return ""
}
