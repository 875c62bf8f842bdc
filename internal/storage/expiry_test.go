package storage

import (
	"path/filepath"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfstest"
)

// listExpiryRecords returns each kind of record that releases up to 0.4.0 would misread.
func listExpiryRecords() map[string]register.Record {
	version := register.Version{Tag: register.Tag{Counter: 1 << 40}}
	return map[string]register.Record{
		"value":     register.AppendExpiringRecord(nil, "expiring", version, 0, 1, []byte("free")),
		"tombstone": register.AppendRecord(nil, "expired", version.Tag.Successor(), register.FlagTombstone, nil),
	}
}

func checkMarkerVersion(t testing.TB, disk *vfstest.MemoryDisk, directory, stage string, expected uint32) {
	t.Helper()
	content, err := disk.ReadFile(filepath.Join(directory, commitMarkerFileName))
	if err != nil {
		t.Fatal(err)
	}
	if actual := getFormatVersion(content); actual != expected {
		t.Errorf("commit marker has version %d %s, expected %d", actual, stage, expected)
	}
}

func TestR33EarlierReleasesRefuseSegmentsWithDeadlines(t *testing.T) {
	for kind, record := range listExpiryRecords() {
		h := newHarness(t, 1)
		h.populateDirectory()
		h.restartStore()
		checkMarkerVersion(t, h.disk, h.options.Directory, "without a deadline", FormatVersion)
		h.requireSuccess(h.commitRequests(record))
		checkMarkerVersion(t, h.disk, h.options.Directory, "after an expiring "+kind, expiryFormatVersion)
		h.restartStore()
		h.requireSuccess(h.commitRequests(h.makeRandomRecord()))
		checkMarkerVersion(t, h.disk, h.options.Directory, "after a restart", expiryFormatVersion)
		h.closeStore()
	}
}

func TestR33EarlierReleasesRefuseDeadlinesFromTheHostLog(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		if !node.commitLogged(listExpiryRecords()["value"]) {
			t.Fatal("the record went to the segments, expected the host log")
		}
		node.requireSuccess(node.store.Close())
		checkMarkerVersion(t, node.disk, node.options.Directory, "after Close", expiryFormatVersion)
		host.stopRelay()
		host.start()
	})
}
