package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"github.com/korimo/quoreg/internal/admin/backup"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform"
)

// backupFlags is embedded by the backup and restore commands.
type backupFlags struct {
	Path string `arg:"" help:"Path of the backup file."`
	clusterFlags
	Timeout time.Duration `default:"10s" help:"Timeout of each batch of names."`
	outputFlags
}

func (f backupFlags) connectCoordinator(ctx context.Context) (*coordinator.Coordinator, error) {
	network, err := newAdminNetwork(f.clusterFlags, f.Timeout)
	if err != nil {
		return nil, err
	}
	return coordinator.Connect(ctx, coordinator.Config{Runtime: platform.System{}, Network: network, Seeds: f.Seeds, Timeout: f.Timeout})
}

type backupResult struct {
	RecordCount int64  `json:"record_count"`
	FileBytes   int64  `json:"file_bytes"`
	Checksum    string `json:"checksum"`
}

func newBackupResult(summary backup.Summary) backupResult {
	return backupResult{RecordCount: summary.RecordCount, FileBytes: summary.FileBytes, Checksum: hex.EncodeToString(summary.Checksum[:])}
}

type backupCommand struct{ backupFlags }

func (c *backupCommand) Run(ctx context.Context) error {
	source, err := c.connectCoordinator(ctx)
	if err != nil {
		return err
	}
	defer source.Close()
	summary, err := runWithProgressBar("Backing up", func(onProgress func(float64)) (backup.Summary, error) {
		return backup.Create(ctx, source, c.Path, onProgress)
	})
	if err != nil {
		return err
	}
	return c.printResult(newBackupResult(summary), func(output io.Writer) {
		fmt.Fprintf(output, "Wrote %s (%s) to %s.\n", formatCount(summary.RecordCount, "record"), formatByteCount(summary.FileBytes), quoteIfNeeded(c.Path))
	})
}
