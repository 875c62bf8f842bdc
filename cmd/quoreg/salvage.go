package main

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/admin/backup"
)

type salvageCommand struct {
	Path string `arg:"" help:"Path of the backup file, or - for stdout."`
	changeFlags
}

type salvageResult struct {
	backupResult
	*admin.Salvage
}

func (c *salvageCommand) Run(ctx context.Context) error {
	file := backupFile{c.Path, backup.Format3}
	if err := file.checkDestination(); err != nil {
		return err
	}
	result, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (result salvageResult, err error) {
		if result.Salvage, err = client.PrepareSalvage(ctx); err == nil {
			result.backupResult, err = file.writeRecords(ctx, "Salvaging", result.ReadRecords)
		}
		return result, err
	})
	if err != nil {
		return err
	}
	return c.writeResult(file.getResultOutput(), result, func(output io.Writer) {
		file.printSummary(output, result.backupResult)
		fmt.Fprintf(output, "They are from %s of cluster %v.\n", formatCount(result.DiskCount, "disk"), result.Cluster)
		for _, group := range result.LostGroups {
			fmt.Fprintf(output, "Group %v has no quorum of trusted disks: its names may be missing or old.\n", group)
		}
		if result.MissingShardCount > 0 {
			fmt.Fprintf(output, "No disk answers for %s.\n", formatCount(result.MissingShardCount, "shard"))
		}
	})
}
