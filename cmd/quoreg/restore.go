package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/korimo/quoreg/internal/admin/backup"
)

type restoreCommand struct {
	DryRun bool `help:"Verify the file and contact no node."`
	backupFlags
}

type restoreResult struct {
	backupResult
	RestoredCount int64      `json:"restored_count"`
	Skipped       []jsonName `json:"skipped"`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	file, err := backup.Open(c.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	result := restoreResult{backupResult: newBackupResult(file.Summary), Skipped: []jsonName{}}
	if c.DryRun {
		return c.printResult(result, func(output io.Writer) {
			fmt.Fprintf(output, "The backup is intact and holds %s.\n", formatCount(file.RecordCount, "record"))
		})
	}
	destination, err := c.connectCoordinator(ctx)
	if err != nil {
		return err
	}
	defer destination.Close()
	skippedNames, err := runWithProgressBar("Restoring", func(onProgress func(float64)) ([]string, error) {
		return file.Restore(ctx, destination, onProgress)
	})
	if err != nil {
		return err
	}
	slices.Sort(skippedNames)
	for _, name := range skippedNames {
		result.Skipped = append(result.Skipped, newJSONName(name))
	}
	result.RestoredCount = file.RecordCount - int64(len(skippedNames))
	err = c.printResult(result, func(output io.Writer) {
		for _, name := range skippedNames {
			fmt.Fprintln(output, "Skipped", quoteIfNeeded(name))
		}
		fmt.Fprintf(output, "Restored %d of %s.\n", result.RestoredCount, formatCount(file.RecordCount, "record"))
	})
	if err == nil && len(skippedNames) > 0 {
		err = fmt.Errorf("skipped %s for which the cluster holds a newer write or deletion", formatCount(len(skippedNames), "record"))
	}
	return err
}
