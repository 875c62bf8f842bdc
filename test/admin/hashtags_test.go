package admin_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin"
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

func TestStatusAndHotkeysRankHashTags(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{GroupCount: 2, InitFlags: []string{"--hash-tags"}})
	c.putTaggedRecords(map[string]string{}, "lagos", 3000)
	for range 60 {
		c.putTaggedRecords(map[string]string{}, "acc\nra", 1000)
	}
	for _, command := range []string{"status", "hotkeys"} {
		ranking := runForJSON[admin.HashTagRanking](c, command)
		if largest := ranking.LargestHashTags; len(largest) != 2 || largest[0].HashTag != "lagos" ||
			largest[0].RecordCount != 3000 || largest[1].RecordCount != 1000 {
			t.Errorf("largest hash tags of %s = %+v, expected lagos with 3000 records and one with 1000", command, largest)
		}
		if busiest := ranking.BusiestHashTags; len(busiest) == 0 || busiest[0].HashTag != "acc\nra" {
			t.Errorf("busiest hash tags of %s = %+v, expected %q first", command, busiest, "acc\nra")
		}
		c.requireExit(0, `"acc\nra"`, command)
	}
}

func TestHashTagsMoveUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{InitFlags: []string{"--hash-tags", "--shard-count=16"}})
	expected, initialGroup := make(map[string]string), c.getStatus().Groups[0].Group.String()
	c.putTaggedRecords(expected, "lagos", 6000)
	c.putTaggedRecords(expected, "accra", 100)
	l := startLoadWithPrefix(c, 4, "load/{lagos}/")
	l.changeLocations(func() { c.requireExit(0, "", "group", "add", joinAddresses(c.addNodes(5)...)) })
	l.changeLocations(func() { c.requireExit(0, "is removed", "group", "remove", initialGroup) })
	l.finishAndCheck()
	c.requireRecords("driver/", expected)
}

func TestScanOfOneHashTagNeedsOnlyItsGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{GroupCount: 2, InitFlags: []string{"--hash-tags"}})
	expected := make(map[string]string)
	c.putTaggedRecords(expected, "lagos", 3000)
	location, err := c.dialClient().Lookup(t.Context(), "driver/{lagos}/0")
	c.requireSuccess(err)
	for group, nodes := range c.getGroups() {
		if group != location.Group {
			c.killNodes(nodes...)
		}
	}
	c.requireRecords("driver/{lagos}", expected)
}
