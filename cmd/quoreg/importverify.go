package main

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin/bulk"
)

// maxPrintedNameCount bounds each list of differences in the text output. The JSON output is complete.
const maxPrintedNameCount = 100

type comparisonResult struct {
	EqualCount    int        `json:"equal_count"`
	OnlyInSource  []jsonName `json:"only_in_source"`
	OnlyInCluster []jsonName `json:"only_in_cluster"`
	Different     []jsonName `json:"different"`
}

// compareRecords compares source with the cluster in both directions.
func (c *importCommand) compareRecords(ctx context.Context, source bulk.Source, result *importResult) error {
	cluster, err := c.connectCoordinator(ctx, c.Timeout, "")
	if err != nil {
		return err
	}
	defer cluster.Close()
	digests, err := runWithProgressBar("Reading", func(onProgress func(float64)) (bulk.Digests, error) {
		return source.LimitRate(int64(c.RateLimit)).ReadDigests(ctx, c.Overwrite, onProgress)
	})
	if err != nil {
		return err
	}
	result.RecordCount = int64(len(digests))
	comparison, err := runWithProgressBar("Comparing", func(onProgress func(float64)) (bulk.Comparison, error) {
		return prepareScan(cluster, string(c.Prefix)).LimitRate(int64(c.RateLimit)).Compare(ctx, digests, onProgress)
	})
	result.Comparison = &comparisonResult{
		EqualCount: comparison.EqualCount, OnlyInSource: newJSONNames(comparison.MissingNames),
		OnlyInCluster: newJSONNames(comparison.ExtraNames), Different: newJSONNames(comparison.DifferentNames),
	}
	return err
}

func (r *comparisonResult) printDifferences(output io.Writer) {
	printNames(output, "Only in the source:", r.OnlyInSource)
	printNames(output, "Only in the cluster:", r.OnlyInCluster)
	printNames(output, "Different:", r.Different)
	fmt.Fprintf(output, "%d equal, %d different, %d only in the source, %d only in the cluster.\n",
		r.EqualCount, len(r.Different), len(r.OnlyInSource), len(r.OnlyInCluster))
}

func printNames(output io.Writer, label string, names []jsonName) {
	for _, name := range names[:min(len(names), maxPrintedNameCount)] {
		fmt.Fprintln(output, label, quoteIfNeeded(name.Name+string(name.NameBase64)))
	}
	if len(names) > maxPrintedNameCount {
		fmt.Fprintf(output, "... and %d more, which --json lists.\n", len(names)-maxPrintedNameCount)
	}
}

// checkEqual fails if r, which is nil without --verify, holds a difference.
func (r *comparisonResult) checkEqual() error {
	if r == nil {
		return nil
	}
	if count := len(r.OnlyInSource) + len(r.OnlyInCluster) + len(r.Different); count > 0 {
		return fmt.Errorf("the source and the cluster differ in %s", formatCount(count, "name"))
	}
	return nil
}
