package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"os"

	"golang.org/x/term"

	"github.com/korimo/quoreg/internal/admin/backup"
	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/platform/process"
)

type backupResult struct {
	RecordCount int64  `json:"record_count"`
	FileBytes   int64  `json:"file_bytes"`
	Checksum    string `json:"checksum"`
}

func newBackupResult(summary backup.Summary) backupResult {
	return backupResult{
		RecordCount: summary.RecordCount, FileBytes: summary.FileBytes,
		Checksum: hex.EncodeToString(summary.Checksum[:]),
	}
}

type backupCommand struct {
	Path          string        `arg:"" help:"Path of the backup file, or - for stdout."`
	FormatVersion backup.Format `enum:"1,2" default:"2" help:"Format of the file. Releases before 0.3.0 read only 1, which omits the timestamps of timestamped writes."`
	bulkFlags
}

func (c *backupCommand) Run(ctx context.Context) error {
	isStream := c.Path == bulk.StandardStream
	if isStream && term.IsTerminal(int(os.Stdout.Fd())) {
		return newUsageError("a backup is binary, and stdout is a terminal; redirect it or name a file")
	}
	cluster, err := c.connectCoordinator(ctx, c.Timeout, "")
	if err != nil {
		return err
	}
	defer cluster.Close()
	process.ConfigureCollector(scanGCPercent, 0)
	source := bulk.NewBackupSource(cluster)
	summary, err := runWithProgressBar("Backing up", func(onProgress func(float64)) (backup.Summary, error) {
		if isStream {
			return c.FormatVersion.Write(ctx, bulk.NewCancelableWriter(ctx, os.Stdout), source, onProgress)
		}
		return c.FormatVersion.Create(ctx, c.Path, source, onProgress)
	})
	if err != nil {
		return err
	}
	resultOutput, destination := os.Stdout, quoteIfNeeded(c.Path)
	if isStream {
		resultOutput, destination = os.Stderr, "stdout"
	}
	return c.writeResult(resultOutput, newBackupResult(summary), func(output io.Writer) {
		fmt.Fprintf(output, "Wrote %s (%s) to %s.\n",
			formatCount(summary.RecordCount, "record"), formatByteCount(summary.FileBytes), destination)
	})
}
