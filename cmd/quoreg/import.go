package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/admin/jsonlines"
	"github.com/korimo/quoreg/internal/admin/redissource"
	"github.com/korimo/quoreg/internal/network/hostport"
)

type importCommand struct {
	Source string `arg:"" help:"A redis:// or rediss:// URL, a file in the format of scan --json, or - for stdin."`
	DryRun bool   `xor:"mode" help:"Read and count the records, and contact no node."`
	Verify bool   `xor:"mode" help:"Write nothing, compare the source and the cluster in both directions, and exit with 1 if they differ."`
	redisFlags
	loadFlags
}

func (*importCommand) Help() string {
	return "A name that the cluster has already written or deleted is left alone, so an import can run beside live " +
		"writers and can be repeated. A URL has the form redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE], " +
		"and may name any node of a Redis cluster."
}

type importResult struct {
	// RecordCount is the number of records read, without the skipped keys.
	RecordCount     int64                      `json:"record_count"`
	ImportedCount   int64                      `json:"imported_count"`
	ConflictCount   int64                      `json:"conflict_count"`
	SkippedCounts   map[redissource.Kind]int64 `json:"skipped_counts"`
	ConvertedCounts map[redissource.Kind]int64 `json:"converted_counts"`
	// OtherDatabaseKeyCounts maps each database that was not read to its number of keys.
	OtherDatabaseKeyCounts map[int]int64     `json:"other_database_key_counts,omitempty"`
	Comparison             *comparisonResult `json:"comparison,omitempty"`
}

func (c *importCommand) Run(ctx context.Context) error {
	printPatternHint(os.Stderr, string(c.Prefix))
	importSource := c.importFile
	if strings.Contains(c.Source, "://") {
		importSource = c.importRedis
	}
	result, err := importSource(ctx)
	if err != nil {
		return err
	}
	err = c.printResult(result, func(output io.Writer) { c.printSummary(output, result) })
	for _, database := range slices.Sorted(maps.Keys(result.OtherDatabaseKeyCounts)) {
		fmt.Fprintf(os.Stderr, "Notice: database %d has %s and was not read; to read it, end the URL with /%d.\n",
			database, formatCount(result.OtherDatabaseKeyCounts[database], "key"), database)
	}
	return cmp.Or(err, result.Comparison.checkEqual(), c.checkSkippedKinds(result.SkippedCounts))
}

// importFile verifies every line before it writes the first.
func (c *importCommand) importFile(ctx context.Context) (importResult, error) {
	result := importResult{SkippedCounts: map[redissource.Kind]int64{}, ConvertedCounts: map[redissource.Kind]int64{}}
	file, err := bulk.OpenFile(ctx, c.Source)
	if err != nil {
		if address, addressErr := hostport.NormalizeDialAddress(c.Source); addressErr == nil {
			err = newUsageError("%w; for a server, write redis://%s", err, address)
		}
		return result, err
	}
	defer file.Close()
	source := file.NewSource(jsonlines.Decode).FilterPrefix([]byte(c.Prefix))
	result.RecordCount, err = verifyRecords(ctx, source)
	if err != nil {
		return result, fmt.Errorf("nothing was imported from %q: %w", c.Source, err)
	}
	if !c.DryRun {
		err = c.importRecords(ctx, source, &result)
	}
	return result, err
}

func (c *importCommand) importRedis(ctx context.Context) (result importResult, err error) {
	source, err := c.openSource(ctx, c.Source, string(c.Prefix), c.Timeout)
	if err != nil {
		return result, err
	}
	defer source.Close()
	if c.DryRun {
		result.RecordCount, err = verifyRecords(ctx, source.Read)
	} else {
		err = c.importRecords(ctx, source.Read, &result)
	}
	result.SkippedCounts, result.ConvertedCounts = source.SkippedCounts, source.ConvertedCounts
	if err == nil {
		result.OtherDatabaseKeyCounts, err = source.CountOtherDatabaseKeys(ctx)
	}
	return result, err
}

func (c *importCommand) importRecords(ctx context.Context, source bulk.Source, result *importResult) error {
	if c.Verify {
		return c.compareRecords(ctx, source, result)
	}
	loaded, err := c.loadRecords(ctx, "Importing", source, nil)
	result.ImportedCount, result.ConflictCount = loaded.StoredCount, loaded.ConflictCount
	result.RecordCount = loaded.StoredCount + loaded.ConflictCount
	return err
}

func (c *importCommand) printSummary(output io.Writer, result importResult) {
	switch {
	case c.Verify:
		result.Comparison.printDifferences(output)
	case c.DryRun:
		fmt.Fprintf(output, "Would import %s.\n", formatCount(result.RecordCount, "record"))
	default:
		fmt.Fprintf(output, "Imported %d of %s.\n", result.ImportedCount, formatCount(result.RecordCount, "record"))
	}
	if result.ConflictCount > 0 {
		fmt.Fprintf(output, "Kept the cluster's own value or deletion for %s.\n",
			formatCount(result.ConflictCount, "name"))
	}
	printKindCounts(output, "Converted", result.ConvertedCounts)
	printKindCounts(output, "Skipped", result.SkippedCounts)
}

func printKindCounts(output io.Writer, verb string, counts map[redissource.Kind]int64) {
	for _, kind := range redissource.Kinds {
		if counts[kind] > 0 {
			fmt.Fprintf(output, "%s %s of kind %s.\n", verb, formatCount(counts[kind], "key"), kind)
		}
	}
}

// checkSkippedKinds fails if keys were left out whose kind --skip does not name.
func (c *importCommand) checkSkippedKinds(skippedCounts map[redissource.Kind]int64) error {
	var unexpected []string
	for _, kind := range redissource.Kinds {
		if skippedCounts[kind] > 0 && !slices.Contains(c.Skip, keyword(kind)) && !slices.Contains(c.Skip, "all") {
			unexpected = append(unexpected, string(kind))
		}
	}
	if len(unexpected) == 0 {
		return nil
	}
	return fmt.Errorf("some keys cannot be copied as they are; accept their omission with --skip=%s, "+
		"or copy the kinds expiring and hash with --convert", strings.Join(unexpected, ","))
}
