package admin_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var (
	recordCountFlag = flag.Int("record-count", 1_000_000, "records of the benchmarks of this package")
	callerCountFlag = flag.Int("caller-count", 20, "callers of BenchmarkResize, with 1,000 operations per second each")
	rateLimitFlag   = flag.String("rate-limit", "", "--rate-limit of BenchmarkResize and BenchmarkRestore")
)

// growAndShrink grows the cluster from 1 group to 3 and back to 1, and calls onPhaseEnd after each half. It kills a
// member of the source and one of a destination while the first command is moving shards.
func (l *load) growAndShrink(moveFlags []string, onPhaseEnd func(phase string)) {
	initialGroup, added := l.getStatus().Groups[0].Group.String(), l.addNodes(10)
	l.takeLatencies()
	l.changeLocations(func() {
		var command errgroup.Group
		command.Go(func() error {
			_, err := l.RunCommand(l.t.Context(),
				append([]string{"group", "add", joinAddresses(added...)}, moveFlags...)...)
			return err
		})
		testkit.WaitUntil(l.t, "status shows a move", func() bool { return len(l.getStatus().UnfinishedMoves) > 0 })
		l.killNodes(l.Nodes[0], added[0])
		l.requireSuccess(command.Wait())
	})
	onPhaseEnd("grow")
	if moves := runForJSON[admin.MoveResult](l.testCluster, "rebalance", "--dry-run").Moves; len(moves) > 0 {
		l.t.Fatalf("moves that remain after group add = %+v, expected none", moves)
	}
	groups := l.getGroups()
	removeGroup := func(group string) {
		l.changeLocations(func() {
			l.requireExit(0, "is removed", append([]string{"group", "remove", group}, moveFlags...)...)
		})
		l.killNodes(slices.DeleteFunc(groups[group], func(node *localcluster.Server) bool {
			return !node.IsRunning()
		})...)
	}
	removeGroup(initialGroup)
	removeGroup(l.getStatus().Groups[0].Group.String())
	onPhaseEnd("shrink")
	l.finishAndCheck()
	l.checkBalanced(1)
}

func TestResizeUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{InitFlags: []string{"--shard-count=30"}})
	c.putRecords(20_000)
	startLoad(c, 4).growAndShrink([]string{"--rate-limit=1MiB"}, func(string) {})
}

// newPhaseReporter returns a function that ends a phase of b, and reports its duration and the p99 of its calls.
func (l *load) newPhaseReporter(b *testing.B) func(phase string) {
	l.takeLatencies()
	phaseStartedAt := time.Now()
	return func(phase string) {
		for kind, latencies := range l.takeLatencies() {
			slices.Sort(latencies)
			b.ReportMetric(1000*latencies[len(latencies)*99/100].Seconds(), fmt.Sprintf("%s-%v-p99-ms",
				phase, kind))
		}
		b.ReportMetric(time.Since(phaseStartedAt).Seconds(), phase+"-s")
		phaseStartedAt = time.Now()
	}
}

// BenchmarkResize reports the p99 of GetMany and PutMany calls while the cluster is steady, grows and shrinks.
func BenchmarkResize(b *testing.B) {
	var moveFlags []string
	if *rateLimitFlag != "" {
		moveFlags = []string{"--rate-limit", *rateLimitFlag}
	}
	for b.Loop() {
		c := startCluster(b, localcluster.Options{})
		c.putRecords(*recordCountFlag)
		l := startLoad(c, *callerCountFlag)
		reportPhase := l.newPhaseReporter(b)
		time.Sleep(5 * time.Second)
		reportPhase("steady")
		l.growAndShrink(moveFlags, reportPhase)
		c.Close()
	}
}
