package admin_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin/backup"
	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

const supersededExitCode = 6

func TestOlderTimestampedWriteDoesNotReplaceARestoredOne(t *testing.T) {
	t.Parallel()
	source, path := startCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	savedTime := time.Now().Add(-time.Minute).UnixMicro()
	older, saved, newer := fmt.Sprint(savedTime-1), fmt.Sprint(savedTime), fmt.Sprint(savedTime+1)
	for _, prefix := range []string{"", "live/"} {
		source.requireExit(0, "", "put", prefix+"value", "saved", "--at", saved)
		source.requireExit(0, "", "delete", prefix+"deleted", "--at", saved)
	}
	source.requireExit(0, "Wrote 2 records", "backup", path)

	c := startCluster(t, localcluster.Options{})
	c.requireExit(0, "", "put", "live/value", "live", "--at", older)
	c.requireExit(0, "", "put", "live/deleted", "live", "--at", older)
	c.requireExit(0, "selects 1 record", "restore", path, "--dry-run", "--prefix=live/")
	for range 2 {
		c.requireExit(1, "Skipped live/value\nRestored 1 of 2 records", "restore", path)
	}
	c.requireExit(supersededExitCode, "", "put", "value", "older", "--at", older)
	c.requireExit(supersededExitCode, "", "delete", "value", "--at", older)
	c.requireExit(supersededExitCode, "", "put", "deleted", "older", "--at", saved)
	c.requireExit(0, "", "put", "value", "saved", "--at", saved)
	c.requireRecords("", map[string]string{"value": "saved", "live/value": "live", "live/deleted": "live"})

	c.requireExit(0, "", "put", "value", "newer", "--at", newer)
	c.requireExit(0, "", "put", "deleted", "newer", "--at", newer)
	c.requireExit(0, "Restored 1 of 1 record", "restore", path, "--overwrite", "--prefix=live/")
	c.requireRecords("", map[string]string{
		"value": "newer", "deleted": "newer", "live/value": "saved", "live/deleted": "live",
	})
}

func TestBackupFormat1OmitsTimestamps(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	now := fmt.Sprint(time.Now().UnixMicro())
	c.requireExit(0, "", "put", "a", "x", "--at", now)
	c.requireExit(0, "", "delete", "b", "--at", now)
	c.requireExit(0, "QUOREGBK\x01\x00\x00\x00"+"\x01\x00\x01\x00\x00\x00ax"+"\x00\x00\x00\x00\x00\x00",
		"backup", "-", "--format-version=1")
	c.requireExit(2, "--format-version", "backup", path, "--format-version=4")
}

func TestRestoreOmitsFutureTimestamps(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	futureTime := uint64(time.Now().AddDate(1, 0, 0).UnixMicro())
	_, err := backup.Format2.Create(t.Context(), path,
		func(_ context.Context, visit bulk.Visitor, _ func(float64)) error {
			return errors.Join(visit(bulk.Record{Name: []byte("a"), Value: []byte("saved"), Timestamp: futureTime}),
				visit(bulk.Record{Name: []byte("b"), Timestamp: futureTime, IsTombstone: true}))
		}, bulk.IgnoreProgress)
	c.requireSuccess(err)
	c.requireExit(0, "Restored 1 of 1 record", "restore", path)
	c.requireRecords("", map[string]string{"a": "saved"})
	for _, name := range []string{"a", "b"} {
		c.requireExit(0, "", "put", name, "current", "--at", fmt.Sprint(time.Now().UnixMicro()))
	}
}

func TestTimestampedValueIsRestoredOverACreate(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	saved := bulk.Record{Name: []byte("a"), Value: []byte("saved"), Timestamp: uint64(time.Now().UnixMicro())}
	_, err := backup.Format2.Create(t.Context(), path,
		func(_ context.Context, visit bulk.Visitor, _ func(float64)) error { return visit(saved) }, bulk.IgnoreProgress)
	c.requireSuccess(err)
	c.requireExit(0, "", "create", "a")
	c.requireExit(0, "Restored 1 of 1 record", "restore", path)
	c.requireRecords("", map[string]string{"a": "saved"})
}
