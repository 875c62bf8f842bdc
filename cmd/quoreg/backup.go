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
	RecordCount          int64  `json:"record_count"`
	FileBytes            int64  `json:"file_bytes"`
	Checksum             string `json:"checksum"`
	OmittedDeadlineCount int64  `json:"omitted_deadline_count,omitempty"`
}

func newBackupResult(summary backup.Summary) backupResult {
	return backupResult{
		RecordCount: summary.RecordCount, FileBytes: summary.FileBytes,
		Checksum: hex.EncodeToString(summary.Checksum[:]), OmittedDeadlineCount: summary.OmittedDeadlineCount,
	}
}

type backupCommand struct {
	Path          string        `arg:"" help:"Path of the backup file, or - for stdout."`
	FormatVersion backup.Format `enum:"1,2,3" default:"3" help:"Format of the file. Release 0.4.0 reads 2, whose values never expire. Releases before 0.3.0 read only 1, which also omits the timestamps of timestamped writes."`
	bulkFlags
}

func (*backupCommand) Help() string {
	return "Reads each name linearizably, and pauses while the writes of clients are slow. The result is not a " +
		"snapshot across names, and omits quotas. The file has a SHA-256 checksum and mode 0600, and is not " +
		"encrypted.\n\n" +
		"It appears atomically, and replaces only an empty file or a backup whose format this release reads. A " +
		"symbolic link is followed. With -, the summary goes to stderr."
}

func (c *backupCommand) Run(ctx context.Context) error {
	file := backupFile{c.Path, c.FormatVersion}
	if err := file.checkDestination(); err != nil {
		return err
	}
	cluster, err := c.connectCoordinator(ctx, c.Timeout, "")
	if err != nil {
		return err
	}
	defer cluster.Close()
	result, err := file.writeRecords(ctx, "Backing up", bulk.NewBackupSource(cluster))
	if err != nil {
		return err
	}
	if result.OmittedDeadlineCount > 0 {
		fmt.Fprintf(os.Stderr,
			"Notice: --format-version=%d omits the deadlines of %s, which a restore makes permanent.\n",
			c.FormatVersion, formatCount(result.OmittedDeadlineCount, "record"))
	}
	return c.writeResult(file.getResultOutput(), result, func(output io.Writer) { file.printSummary(output, result) })
}

// backupFile is the destination of backup and salvage.
type backupFile struct {
	path   string
	format backup.Format
}

func (f backupFile) isStream() bool { return f.path == bulk.StandardStream }

func (f backupFile) checkDestination() error {
	if f.isStream() && term.IsTerminal(int(os.Stdout.Fd())) {
		return newUsageError("a backup is binary, and stdout is a terminal; redirect it or name a file")
	}
	return nil
}

func (f backupFile) writeRecords(ctx context.Context, label string, source bulk.Source) (backupResult, error) {
	process.ConfigureCollector(scanGCPercent, 0)
	summary, err := runWithProgressBar(label, func(onProgress func(float64)) (backup.Summary, error) {
		if f.isStream() {
			return f.format.Write(ctx, bulk.NewCancelableWriter(ctx, os.Stdout), source, onProgress)
		}
		return f.format.Create(ctx, f.path, source, onProgress)
	})
	return newBackupResult(summary), err
}

func (f backupFile) getResultOutput() *os.File {
	if f.isStream() {
		return os.Stderr
	}
	return os.Stdout
}

func (f backupFile) printSummary(output io.Writer, result backupResult) {
	destination := quoteIfNeeded(f.path)
	if f.isStream() {
		destination = "stdout"
	}
	fmt.Fprintf(output, "Wrote %s (%s) to %s.\n",
		formatCount(result.RecordCount, "record"), formatByteCount(result.FileBytes), destination)
}
