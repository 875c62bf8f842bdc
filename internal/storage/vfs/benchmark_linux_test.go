package vfs_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// BenchmarkDurableOverwrite compares the ways to make a write to a prewritten file durable. vfs.OS uses mode=direct.
func BenchmarkDurableOverwrite(b *testing.B) {
	const fileBlockCount = 4096
	for _, blockCount := range []int{1, 16, 64} {
		for _, mode := range []struct {
			name  string
			flags int
		}{{"buffered", 0}, {"direct", unix.O_DIRECT}, {"direct-dsync", unix.O_DIRECT | unix.O_DSYNC}} {
			b.Run(fmt.Sprintf("bytes=%d/mode=%s", blockCount*vfs.BlockBytes, mode.name), func(b *testing.B) {
				file, err := os.OpenFile(filepath.Join(b.TempDir(), "file"), os.O_RDWR|os.O_CREATE|mode.flags, 0o600)
				requireError(b, err, nil)
				_, err = file.WriteAt(makeBlocks(fileBlockCount, 0), 0)
				requireError(b, errors.Join(err, file.Sync()), nil)
				content := makeBlocks(blockCount, 1)
				var latencies []time.Duration
				var startCPUTime, endCPUTime unix.Timespec
				err = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &startCPUTime)
				for blockIndex := 0; err == nil && b.Loop(); blockIndex = (blockIndex + blockCount) % fileBlockCount {
					startTime := time.Now()
					if _, err = file.WriteAt(
						content,
						int64(blockIndex)*vfs.BlockBytes,
					); err == nil &&
						mode.flags&unix.O_DSYNC == 0 {
						err = vfs.WrapOSFile(file).Sync()
					}
					latencies = append(latencies, time.Since(startTime))
				}
				requireError(
					b,
					errors.Join(err, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &endCPUTime), file.Close()),
					nil,
				)
				slices.Sort(latencies)
				b.ReportMetric(float64(endCPUTime.Nano()-startCPUTime.Nano())/1e3/float64(b.N), "cpu-us/op")
				b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
				b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
			})
		}
	}
}
