//go:build clients

package clients

import (
	"runtime"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/admin/redissource"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// It measures the allocations of the process, and so is not parallel.
func TestF126ImportDoesNotHoldLargeFieldsInMemory(t *testing.T) {
	m := &migration{Cluster: &localcluster.Cluster{}, t: t}
	const largeBytes = 20 << 20
	server, large := m.startSource(), strings.Repeat("v", largeBytes)
	m.runRedisCommand(server, "HSET", "large value", "field", large)
	m.runRedisCommand(server, "HSET", "large field name", large, "value")
	m.runRedisCommand(server, "HSET", "small", "field", "value")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	source, err := readSource(t, server, func() {})
	runtime.ReadMemStats(&after)
	testkit.RequireNoError(t, err)
	allocatedBytes, skippedCount := after.TotalAlloc-before.TotalAlloc, source.SkippedCounts[redissource.KindOversized]
	if allocatedBytes > largeBytes/2 || skippedCount != 2 {
		t.Errorf("allocated %d bytes and skipped %d hashes, expected at most %d and 2",
			allocatedBytes, skippedCount, largeBytes/2)
	}
}

func TestImportDoesNotTakeARefusedHPTTLForNoExpiry(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	server := m.startSource("--rename-command", "HPTTL", "")
	url := formatSourceURL("redis", server)
	m.runRedisCommand(server, "HSET", "hash", "offer", "7", "status", "free")
	m.runRedisCommand(server, "HEXPIRE", "hash", 3600, "FIELDS", 1, "offer")
	m.requireImport(1, "refuses HPTTL", url, "--convert=hash", "--skip=expiring")
	m.checkRecords()
	m.requireImport(0, "Imported 1 of 1", url, "--convert=hash,expiring")
}
