package admin_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/loadtest"
)

func TestF82RestoreKeepsAWriteBetweenItsQueryAndItsStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	client := c.dialClient()
	// The counter of the Put is below this timestamp unless the load waits.
	saved := bulk.Record{
		Name: []byte("a"), Value: []byte("saved"), Timestamp: uint64(time.Now().Add(time.Second).UnixMicro()),
	}
	loadtest.RestoreRecord(t, c.Seeds(), saved, func() error { return client.Put(t.Context(), "a", []byte("live")) })
	c.requireRecords("", map[string]string{"a": "live"})
}

func TestF83RestoreListsANameWithAnOlderReport(t *testing.T) {
	t.Parallel()
	source, path := startCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	savedTime := time.Now().Add(-time.Hour).UnixMicro()
	oldest, saved := fmt.Sprint(savedTime-2), fmt.Sprint(savedTime)
	source.requireExit(0, "", "put", "equal/value", "free", "--at", saved)
	for _, name := range []string{"equal/deleted", "offline", "expired"} {
		source.requireExit(0, "", "delete", name, "--at", saved)
	}
	source.requireExit(0, "", "backup", path)

	c := startCluster(t, localcluster.Options{})
	c.requireExit(0, "", "put", "equal/value", "free", "--at", oldest)
	c.requireExit(0, "", "delete", "equal/deleted", "--at", oldest)
	c.requireExit(1, "Skipped equal/deleted\nSkipped equal/value\nRestored 0 of 1", "restore", path, "--prefix=equal/")

	c.sweepEmptyShard("expired", time.Now().Add(-time.Minute))
	c.requireExit(0, "", "put", "expired", "live")
	c.requireExit(0, "", "put", "offline", "free", "--at", oldest)
	c.requireExit(1, "Skipped expired\nSkipped offline\nRestored 0 of 1 record", "restore", path)
	c.requireRecords("", map[string]string{"equal/value": "free", "expired": "live", "offline": "free"})
}
