package admin_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// putTaggedRecords writes recordCount records with hashTag, and adds them to written.
func (c *testCluster) putTaggedRecords(written map[string]string, hashTag string, recordCount int) {
	c.t.Helper()
	client, entries := c.dialClient(), make([]quoreg.Entry, recordCount)
	defer client.Close()
	for index := range entries {
		name := fmt.Sprintf("driver/{%s}/%d", hashTag, index)
		written[name] = c.formatValue(name)
		entries[index] = quoreg.Entry{Name: name, Value: []byte(written[name])}
	}
	for batch := range slices.Chunk(entries, register.MaxNamesPerRequest) {
		c.requireSuccess(errors.Join(client.PutMany(c.t.Context(), batch)...))
	}
}

func (c *testCluster) countShardsOfHashTag(hashTag string) int {
	client, shards := c.dialClient(), make(map[int]bool)
	for index := range 100 {
		location, err := client.Lookup(c.t.Context(), fmt.Sprintf("driver/{%s}/%d", hashTag, index))
		c.requireSuccess(err)
		shards[location.Shard] = true
	}
	return len(shards)
}

func TestBackupRestoresWithAndWithoutHashTags(t *testing.T) {
	t.Parallel()
	tagged := startCluster(t, localcluster.Options{GroupCount: 2, InitFlags: []string{"--hash-tags"}})
	untagged, expected := startCluster(t, localcluster.Options{}), make(map[string]string)
	tagged.putTaggedRecords(expected, "lagos", 6000)
	untagged.putTaggedRecords(expected, "accra", 500)
	for source, destination := range map[*testCluster]*testCluster{tagged: untagged, untagged: tagged} {
		path := filepath.Join(t.TempDir(), "drivers.backup")
		source.requireExit(0, "Wrote", "backup", path)
		destination.requireExit(0, "Restored", "restore", path)
	}
	for c, usesHashTags := range map[*testCluster]bool{tagged: true, untagged: false} {
		c.requireRecords("", expected)
		if actual := c.getStatus().UsesHashTags; actual != usesHashTags {
			t.Errorf("status reports hash_tags=%t, expected %t", actual, usesHashTags)
		}
		if shardCount := c.countShardsOfHashTag("accra"); (shardCount == 1) != usesHashTags {
			t.Errorf("one hash tag has %d shards with hash_tags=%t", shardCount, usesHashTags)
		}
	}
}

func TestHashTagsCannotChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{SkipInit: true})
	addresses := joinAddresses(c.Nodes...)
	c.requireExit(2, "expected a power of two", "init", "--hash-tags", "--shard-count=7", addresses)
	c.requireExit(0, "serves", "init", "--hash-tags", addresses)
	c.requireExit(0, "serves", "init", "--hash-tags", addresses)
	c.requireExit(1, "--hash-tags=true, which cannot change", "init", addresses)
	c.requireExit(0, "Hash tags are on", "status")
}
