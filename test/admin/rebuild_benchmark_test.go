package admin_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

var (
	rebuildGroupCount  = flag.Int("rebuild.groups", 4, "number of groups in BenchmarkRebuild")
	rebuildRecordCount = flag.Int("rebuild.records", 200_000, "number of records in BenchmarkRebuild")
)

// BenchmarkRebuild reports the longest time for which a running client waits for a name of an intact group, and the
// duration of the command. Run it with -benchtime=1x.
func BenchmarkRebuild(b *testing.B) {
	c := startCluster(b, localcluster.Options{GroupCount: *rebuildGroupCount, Environment: []string{"GOMAXPROCS=2"}})
	groups := c.getGroups()
	lost := slices.Min(slices.Collect(maps.Keys(groups)))
	c.killNodes(groups[lost][:2]...)
	c.putRecords(*rebuildRecordCount)
	client, namesByGroup := c.dialClient(), make(map[string][]string)
	for index := 0; index < 100*len(groups); index++ {
		name := fmt.Sprint(recordPrefix, index)
		location, err := client.Lookup(b.Context(), name)
		c.requireSuccess(err)
		namesByGroup[location.Group] = append(namesByGroup[location.Group], name)
	}
	delete(namesByGroup, lost)
	c.loseThreeDisks(groups[lost])

	ctx, stop := context.WithCancel(b.Context())
	var callers sync.WaitGroup
	var mutex sync.Mutex
	var longestPause time.Duration
	for _, names := range namesByGroup {
		callers.Go(func() {
			for lastSuccessTime, isLast := time.Now(), false; !isLast; time.Sleep(10 * time.Millisecond) {
				isLast = ctx.Err() != nil
				name := names[rand.IntN(len(names))]
				value, err := client.Get(b.Context(), name)
				if err != nil || string(value) != c.formatValue(name) {
					b.Errorf("Get(%q) = %q, %v, expected its value", name, value, err)
				}
				mutex.Lock()
				longestPause, lastSuccessTime = max(longestPause, time.Since(lastSuccessTime)), time.Now()
				mutex.Unlock()
			}
		})
	}
	startTime := time.Now()
	result, err := c.RunCommand(b.Context(), "group", "recover", lost, "--accept-data-loss")
	duration := time.Since(startTime)
	stop()
	callers.Wait()
	c.requireSuccess(err)
	b.Log(result.Stderr)
	c.checkRecords()
	b.ReportMetric(longestPause.Seconds(), "s-paused")
	b.ReportMetric(duration.Seconds(), "s-command")
}
