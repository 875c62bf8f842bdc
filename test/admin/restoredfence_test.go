package admin_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

const expiredExitCode = 7

// backUpSweptCluster returns a backup with the timestamped name "kept", of a cluster that has reclaimed the tombstones
// of "deleted" below sweep.
func backUpSweptCluster(t *testing.T, keptTime, sweep time.Time) (path string) {
	source, path := startCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	source.requireExit(0, "", "put", "kept", "saved", "--at", fmt.Sprint(keptTime.UnixMicro()))
	source.sweepEmptyShard("deleted", sweep)
	source.requireExit(0, "Wrote 1 record", "backup", path)
	return path
}

func TestF131OlderTimestampedWriteDoesNotFollowAReclaimedDelete(t *testing.T) {
	t.Parallel()
	sweep := time.Now().Add(-time.Hour)
	path := backUpSweptCluster(t, sweep.Add(-time.Hour), sweep)
	c := startCluster(t, localcluster.Options{TLS: true})

	files := c.GetTLSFiles("client")
	c.requireExit(1, "role admin", "restore", path, "--tls-cert", files.Certificate, "--tls-key", files.Key)
	c.requireRecords("", map[string]string{"kept": "saved"})
	for range 2 {
		c.requireExit(0, "Restored 1 of 1 record", "restore", path)
	}
	c.requireExit(expiredExitCode, "", "put", "deleted", "resent", "--at", fmt.Sprint(sweep.UnixMicro()-1))
	c.requireRecords("", map[string]string{"kept": "saved"})
	c.requireExit(0, "", "put", "deleted", "newer", "--at", fmt.Sprint(sweep.UnixMicro()))
}

func TestF131RestoreOmitsAFutureSweep(t *testing.T) {
	t.Parallel()
	path := backUpSweptCluster(t, time.Now().Add(-time.Minute), time.Now().Add(time.Hour))
	c := startCluster(t, localcluster.Options{})
	c.requireExit(0, "Restored 1 of 1 record", "restore", path)
	c.requireExit(0, "", "put", "deleted", "backfill", "--at", fmt.Sprint(time.Now().Add(-time.Hour).UnixMicro()))
}

func TestF131ImportRefusesTheOutputOfAScanThatFailedAtItsStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{SkipInit: true})
	output := c.runWithStdin(3, "", "scan", "--json", "--timeout=100ms").Stdout
	c.runWithStdin(2, output, "import", "-", "--dry-run")
}

func TestF131RestoreInPartsKeepsDeletesAndPassesOnTheFloor(t *testing.T) {
	t.Parallel()
	source, c := startCluster(t, localcluster.Options{}), startCluster(t, localcluster.Options{})
	path, sweep := filepath.Join(t.TempDir(), "backup"), time.Now().Add(-time.Hour)
	older := fmt.Sprint(sweep.UnixMicro() - 10)
	source.requireExit(0, "", "delete", "b", "--at", older)
	source.sweepEmptyShard("deleted", sweep)
	source.requireExit(0, "", "backup", path)
	for _, prefix := range []string{"a", "b", "b"} {
		c.requireExit(0, "", "restore", path, "--prefix", prefix)
	}
	c.runWithStdin(0, `{"name":"b","value":"old"}`, "import", "-")
	c.requireRecords("", nil)

	c.requireExit(0, "", "backup", path)
	next := startCluster(t, localcluster.Options{})
	next.requireExit(0, "", "restore", path)
	next.requireExit(expiredExitCode, "", "put", "deleted", "resent", "--at", older)
}

func TestF131RestoredTombstoneBelowTheFloorSupersedesNoLaterWrite(t *testing.T) {
	t.Parallel()
	source, c := startCluster(t, localcluster.Options{}), startCluster(t, localcluster.Options{})
	path, sweep := filepath.Join(t.TempDir(), "backup"), time.Now().Add(-time.Hour)
	source.requireExit(0, "", "delete", "b", "--at", fmt.Sprint(sweep.UnixMicro()-10))
	source.sweepEmptyShard("deleted", sweep)
	source.requireExit(0, "", "backup", path)
	for _, prefix := range []string{"a", "b"} {
		c.requireExit(0, "", "restore", path, "--prefix", prefix)
	}
	c.requireExit(0, "", "put", "b", "later", "--at", fmt.Sprint(sweep.UnixMicro()))
	c.requireRecords("", map[string]string{"b": "later"})
}
