package admin_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/reclaimer"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	largeTagPrefix      = "driver/{lagos}/"
	largeTagWriterCount = 500
)

// writeLargeTag calls write for the first nameCount names with largeTagPrefix.
func (c *testCluster) writeLargeTag(nameCount int, write func(ctx context.Context, name string) error) {
	var writers errgroup.Group
	for firstIndex := range largeTagWriterCount {
		writers.Go(func() (err error) {
			for index := firstIndex; index < nameCount && err == nil; index += largeTagWriterCount {
				err = write(c.t.Context(), fmt.Sprint(largeTagPrefix, index))
			}
			return err
		})
	}
	c.requireSuccess(writers.Wait())
}

// BenchmarkLargeHashTag reports the p99 of GetMany and PutMany calls while -record-count names with one hash tag are
// written, recovered, scanned, moved and reclaimed. The same names without hash tags are the baseline.
func BenchmarkLargeHashTag(b *testing.B) {
	for _, setting := range []string{"hash-tags=true", "hash-tags=false"} {
		b.Run(setting, func(b *testing.B) {
			for b.Loop() {
				c := startCluster(b, localcluster.Options{TLS: true, InitFlags: []string{"--" + setting}})
				measureLargeHashTag(b, c)
				c.Close()
			}
		})
	}
}

func measureLargeHashTag(b *testing.B, c *testCluster) {
	l, client := startLoadWithPrefix(c, *callerCountFlag, "load/{lagos}/"), c.dialClient()
	initialGroup, added := c.getStatus().Groups[0].Group.String(), c.addNodes(localcluster.NodesPerGroup)
	l.omitsHistory.Store(true)
	reportPhase := l.newPhaseReporter(b)
	time.Sleep(2 * time.Second)
	reportPhase("steady")

	value := []byte(strings.Repeat("v", 100))
	c.writeLargeTag(*recordCountFlag, func(ctx context.Context, name string) error { return client.Put(ctx, name, value) })
	reportPhase("growth")

	c.killNodes(c.Nodes[0])
	c.requireSuccess(c.Nodes[0].Wipe())
	c.requireSuccess(c.Nodes[0].Start())
	c.requireSuccess(localcluster.WaitUntilReady(b.Context(), c.Nodes[0]))
	reportPhase("recovery")

	scannedCount := 0
	for _, err := range client.Scan(b.Context(), largeTagPrefix) {
		c.requireSuccess(err)
		scannedCount++
	}
	if scannedCount != *recordCountFlag {
		b.Fatalf("Scan returned %d names, expected %d", scannedCount, *recordCountFlag)
	}
	reportPhase("scan")

	l.changeLocations(func() { c.requireExit(0, "", "group", "add", joinAddresses(added...)) })
	l.changeLocations(func() { c.requireExit(0, "is removed", "group", "remove", initialGroup) })
	reportPhase("move")

	c.writeLargeTag(*recordCountFlag/2, client.Delete)
	time.Sleep(reclaimer.ShortestAge + 3*time.Second)
	reportPhase("deletion")
	c.requireExit(0, "", "reclaim", "--min-age", reclaimer.ShortestAge.String())
	testkit.WaitUntil(b, "the tombstones are freed", func() bool { return c.getStatus().Groups[0].TombstoneCount == 0 })
	reportPhase("reclamation")
	l.stopCallers()
}
