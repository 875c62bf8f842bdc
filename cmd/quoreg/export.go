package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/korimo/quoreg/internal/admin/redissource"
)

type exportCommand struct {
	Target              string               `arg:"" help:"A redis:// or rediss:// URL, which may name any node of a Redis cluster."`
	DeleteMissing       bool                 `env:"-" help:"After a complete copy, delete the target's string keys under --prefix that quoreg lacks and that have no expiry."`
	DeleteExpiring      bool                 `env:"-" help:"Let --delete-missing delete strings with an expiry too. Use it unless the import skipped them."`
	AllowIncompleteInfo bool                 `env:"-" help:"Write to a server whose INFO would not reveal a restart, a flush or an eviction."`
	Connection          redisConnectionFlags `embed:"" prefix:"target-"`
	copyFlags
}

type exportResult struct {
	ExportedCount int `json:"exported_count"`
	DeletedCount  int `json:"deleted_count"`
	// KeptCounts counts the keys that --delete-missing keeps, because an import may have skipped their kind.
	KeptCounts map[redissource.Kind]int64 `json:"kept_counts,omitempty"`
}

func (c *exportCommand) Run(ctx context.Context) error {
	printPatternHint(os.Stderr, string(c.Prefix))
	options := redissource.Options{Prefix: string(c.Prefix), AllowIncompleteInfo: c.AllowIncompleteInfo}
	if c.DeleteExpiring && !c.DeleteMissing {
		return newUsageError("--delete-expiring needs --delete-missing")
	}
	target, err := c.Connection.openRedis(ctx, "target", c.Target, c.Timeout, options)
	if err != nil {
		return err
	}
	defer target.Close()
	cluster, err := c.connectCoordinator(ctx, c.Timeout, "")
	if err != nil {
		return err
	}
	defer cluster.Close()
	records := prepareScan(cluster, string(c.Prefix)).LimitRate(int64(c.RateLimit))
	names, err := runWithProgressBar("Exporting", func(onProgress func(float64)) (redissource.Exported, error) {
		return target.Write(ctx, records, onProgress)
	})
	if err != nil {
		return fmt.Errorf("the export is incomplete, and has deleted nothing: %w", err)
	}
	result := exportResult{ExportedCount: len(names)}
	if c.DeleteMissing {
		result.DeletedCount, err = target.DeleteMissing(ctx, names, c.DeleteExpiring)
		if err != nil {
			return fmt.Errorf("the copy is complete, but --delete-missing failed: %w", err)
		}
		result.KeptCounts = target.SkippedCounts
	}
	return c.printResult(result, func(output io.Writer) { c.printSummary(output, result) })
}

func (c *exportCommand) printSummary(output io.Writer, result exportResult) {
	fmt.Fprintf(output, "Exported %s.\n", formatCount(result.ExportedCount, "record"))
	if c.DeleteMissing {
		fmt.Fprintf(output, "Deleted %s.\n", formatCount(result.DeletedCount, "key"))
	}
	printKindCounts(output, "Kept", result.KeptCounts)
}
