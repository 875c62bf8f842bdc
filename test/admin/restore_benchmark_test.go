package admin_test

import (
	"cmp"
	"path/filepath"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

// BenchmarkRestore reports the p99 of GetMany and PutMany calls before and during a restore of -record-count records.
func BenchmarkRestore(b *testing.B) {
	source, path := startCluster(b, localcluster.Options{}), filepath.Join(b.TempDir(), "backup")
	source.putRecords(*recordCountFlag)
	source.requireExit(0, "Wrote", "backup", path)
	source.Close()
	for b.Loop() {
		idle, startTime := startCluster(b, localcluster.Options{}), time.Now()
		idle.requireExit(0, "Restored", "restore", path)
		b.ReportMetric(time.Since(startTime).Seconds(), "idle-restore-s")
		idle.Close()

		c := startCluster(b, localcluster.Options{})
		l := startLoad(c, *callerCountFlag)
		l.omitsHistory.Store(true)
		reportPhase := l.newPhaseReporter(b)
		time.Sleep(3 * time.Second)
		reportPhase("steady")
		c.requireExit(0, "Restored", "restore", path, "--rate-limit", cmp.Or(*rateLimitFlag, "0"))
		reportPhase("restore")
		l.stopCallers()
		c.Close()
	}
}
