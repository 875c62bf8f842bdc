package admin_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin/backup"
	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

// listSortedLines returns the output of a command that must succeed.
func (c *testCluster) listSortedLines(arguments ...string) string {
	c.t.Helper()
	result, err := c.RunCommand(c.t.Context(), arguments...)
	c.requireSuccess(err)
	return strings.Join(slices.Sorted(strings.Lines(result.Stdout)), "")
}

func TestCopiesKeepDeadlines(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{}), t.TempDir()
	timestamp := time.Now().Add(-time.Minute).UnixMicro()
	source.requireExit(0, "", "put", "permanent", "1")
	source.requireExit(0, "", "put", "expiring", "2", "--ttl=1h")
	source.requireExit(0, "", "put", "stamped", "3", "--ttl=1h", "--at", fmt.Sprint(timestamp))
	source.requireExit(0, "", "put", "expired", "4", "--ttl=1s", "--at", fmt.Sprint(timestamp))
	stamped := fmt.Sprintf(`{"name":"stamped","value":"3","timestamp":%d,"deadline":%d}`, timestamp, timestamp+3600e6)
	source.requireExit(0, stamped, "get", "stamped", "--json")
	expected := source.listSortedLines("scan", "--json")
	if strings.Count(expected, "\n") != 3 || strings.Count(expected, "deadline") != 2 {
		t.Fatalf("scan = %q, expected three records with two deadlines", expected)
	}
	backupPath, salvagePath, linesPath := directory+"/backup", directory+"/salvage", directory+"/lines"
	source.requireExit(0, "omits the deadlines of 2 records", "backup", backupPath, "--format-version=2")
	source.requireExit(0, "Wrote 3 records", "backup", backupPath)
	source.requireExit(0, "Wrote ", "salvage", salvagePath)
	source.requireSuccess(os.WriteFile(linesPath, []byte(source.listSortedLines("restore", backupPath, "--print")), 0o600))
	for _, command := range [][]string{
		{"restore", backupPath}, {"restore", salvagePath}, {"restore", backupPath, "--overwrite"}, {"import", linesPath},
	} {
		destination := startCluster(t, localcluster.Options{})
		destination.requireExit(0, "", command...)
		destination.requireExit(0, "", command...)
		if actual := destination.listSortedLines("scan", "--json"); actual != expected {
			t.Errorf("scan after %q = %q, expected %q", command, actual, expected)
		}
		if len(command) == 2 && command[0] == "restore" {
			destination.requireExit(0, stamped, "get", "stamped", "--json")
			destination.requireExit(6, "superseded", "put", "expired", "late", "--at", fmt.Sprint(timestamp-1))
		}
	}
	source.requireExit(0, "Restored 3 of 3", "restore", backupPath)
	source.requireExit(0, "3 equal", "import", linesPath, "--verify")
	source.requireExit(0, "", "put", "expiring", "2", "--ttl=2h")
	source.requireExit(0, "", "put", "permanent", "1", "--ttl=2h")
	source.requireExit(1, "Different: expiring\nDifferent: permanent\n1 equal", "import", linesPath, "--verify")
}

func TestValuesThatExpiredSinceTheBackupStayAbsent(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	timestamp := uint64(time.Now().Add(-time.Minute).UnixMicro())
	_, err := backup.Format3.Create(t.Context(), path,
		func(_ context.Context, visit bulk.Visitor, _ func(float64)) error {
			return errors.Join(visit(bulk.Record{Name: []byte("plain"), Deadline: timestamp + 1}),
				visit(bulk.Record{Name: []byte("stamped"), Timestamp: timestamp, Deadline: timestamp + 1}))
		}, bulk.IgnoreProgress)
	c.requireSuccess(err)
	for range 2 {
		c.requireExit(0, "Restored 2 of 2", "restore", path)
		if actual := c.scanRecords(""); len(actual) != 0 {
			t.Errorf("records = %q, expected none", actual)
		}
	}
	c.requireExit(6, "superseded", "put", "stamped", "late", "--at", fmt.Sprint(timestamp-1))
}

func TestRestoreIntoTheSameClusterSkipsOnlyValuesThatHaveNotExpired(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	deadline := time.Now().Add(-time.Minute)
	client := c.dialClient()
	for _, name := range []string{"expired", "refreshed", "deleted"} {
		c.requireSuccess(client.PutEntry(t.Context(), quoreg.Entry{Name: name, Value: []byte("saved"), Deadline: deadline}))
	}
	c.requireExit(4, "", "get", "expired")
	c.requireExit(0, "", "put", "refreshed", "later")
	c.requireExit(0, "", "delete", "deleted")
	createBackup := func(deadlines map[string]time.Time) {
		_, err := backup.Format3.Create(t.Context(), path,
			func(_ context.Context, visit bulk.Visitor, _ func(float64)) (err error) {
				for name, deadline := range deadlines {
					err = errors.Join(err, visit(bulk.Record{
						Name: []byte(name), Value: []byte("saved"), Deadline: uint64(deadline.UnixMicro()),
					}))
				}
				return err
			}, bulk.IgnoreProgress)
		c.requireSuccess(err)
	}
	createBackup(map[string]time.Time{"expired": deadline, "refreshed": deadline})
	c.requireExit(0, "Restored 2 of 2", "restore", path)
	createBackup(map[string]time.Time{"expired": deadline, "deleted": deadline.Add(time.Hour)})
	c.requireExit(1, "Skipped deleted\nRestored 1 of 2", "restore", path)
	if actual := c.scanRecords(""); len(actual) != 1 || actual["refreshed"] != "later" {
		t.Errorf("records = %q, expected only the later value", actual)
	}
}

func TestPutParsesItsTTL(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	for _, ttl := range []string{"0", "0s", "-1s", "30", "", "soon", "0d", "1d-1h", "1.5d", "65535d1000000h"} {
		c.requireExit(2, "--ttl", "put", "a", "1", "--ttl="+ttl)
	}
	c.requireExit(2, "2001", "put", "a", "1", "--at=0001-01-01T00:00:00Z")
	c.requireExit(4, "", "get", "a")
	timestamp := time.Now().UnixMicro()
	for ttl, expected := range map[string]int64{" 7D\r\n": 7 * 86400e6, "1d12h": 36 * 3600e6, "90m": 5400e6} {
		timestamp++
		c.requireExit(0, "", "put", "a", "1", "--ttl="+ttl, "--at", fmt.Sprint(timestamp))
		c.requireExit(0, fmt.Sprintf(`"deadline":%d}`, timestamp+expected), "get", "a", "--json")
	}
}
