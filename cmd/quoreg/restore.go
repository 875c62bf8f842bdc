package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/admin/backup"
	"github.com/korimo/quoreg/internal/admin/bulk"
)

type restoreCommand struct {
	Path   string `arg:"" help:"Path of the backup file, or - for stdin."`
	DryRun bool   `xor:"mode" help:"Verify the file and contact no node."`
	Print  bool   `xor:"mode" help:"Print the records as scan --json does, and contact no node."`
	loadFlags
}

type restoreResult struct {
	backupResult
	// SelectedCount is the number of records whose names begin with --prefix.
	SelectedCount int64      `json:"selected_count"`
	RestoredCount int64      `json:"restored_count"`
	Skipped       []jsonName `json:"skipped"`
}

func (*restoreCommand) Help() string {
	return "Verifies the whole file first, for which stdin is copied to TMPDIR. Replaces no value or deletion, " +
		"except the empty value of a create, and slows down for other clients. Lists the names that it skips, and " +
		"then exits with 1. A value that has expired since the backup stays absent, and is not listed.\n\n" +
		"To select names other than by prefix, filter the output of --print and pipe it to quoreg import - " +
		"--overwrite."
}

func (c *restoreCommand) Run(ctx context.Context) error {
	printPatternHint(os.Stderr, string(c.Prefix))
	file, err := backup.Open(ctx, c.Path)
	if err != nil {
		printInvalidLine(c.Print)
		return err
	}
	defer file.Close()
	source := file.Records.FilterPrefix([]byte(c.Prefix))
	result := restoreResult{backupResult: newBackupResult(file.Summary), Skipped: []jsonName{}}
	switch {
	case c.Print:
		return printRecords(ctx, source.OmitTombstones(), true)
	case c.DryRun:
		return c.describeBackup(ctx, source.OmitTombstones(), result)
	}
	return c.restoreRecords(ctx, source.DeferTombstones(), file.Floor, result)
}

func (c *restoreCommand) describeBackup(ctx context.Context, source bulk.Source, result restoreResult) (err error) {
	result.SelectedCount = result.RecordCount
	if c.Prefix != "" {
		result.SelectedCount, err = verifyRecords(ctx, source)
	}
	if err != nil {
		return err
	}
	return c.printResult(result, func(output io.Writer) {
		fmt.Fprintf(output, "The backup is intact and holds %s.\n", formatCount(result.RecordCount, "record"))
		if c.Prefix != "" {
			fmt.Fprintf(output, "The prefix selects %s.\n", formatCount(result.SelectedCount, "record"))
		}
	})
}

// expireTimestamps stands in for the tombstones below floor, which the backup lacks.
func (c *restoreCommand) expireTimestamps(ctx context.Context, floor uint64) error {
	if floor == 0 || c.Overwrite {
		return nil
	}
	_, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (struct{}, error) {
		return struct{}{}, client.RaiseFence(ctx, floor)
	})
	if err != nil {
		return fmt.Errorf("the records are restored, but timestamps that had expired in the backup's cluster are "+
			"still accepted, so repeat the command: %w", err)
	}
	return nil
}

func (c *restoreCommand) restoreRecords(
	ctx context.Context, source bulk.Source, floor uint64, result restoreResult,
) error {
	var skippedNames []string
	loaded, err := c.loadRecords(ctx, "Restoring", source, func(name string) {
		skippedNames = append(skippedNames, name)
	})
	if err != nil {
		return err
	}
	slices.Sort(skippedNames)
	result.Skipped = newJSONNames(skippedNames)
	result.RestoredCount, result.SelectedCount = loaded.StoredCount, loaded.StoredCount+loaded.ConflictCount
	err = c.printResult(result, func(output io.Writer) {
		for _, name := range skippedNames {
			fmt.Fprintln(output, "Skipped", quoteIfNeeded(name))
		}
		fmt.Fprintf(output, "Restored %d of %s.\n", result.RestoredCount, formatCount(result.SelectedCount, "record"))
	})
	err = cmp.Or(err, c.expireTimestamps(ctx, floor))
	if err == nil && len(skippedNames) > 0 {
		advice := "--overwrite replaces those"
		if deletionCount := int64(len(skippedNames)) - loaded.ConflictCount; deletionCount > 0 {
			advice = fmt.Sprintf("the backup has a deletion for %d of them, which only quoreg delete applies, "+
				"and --overwrite replaces any others", deletionCount)
		}
		err = fmt.Errorf("skipped %s for which the cluster holds another value, a deletion or an older timestamp; %s",
			formatCount(len(skippedNames), "record"), advice)
	}
	return err
}
