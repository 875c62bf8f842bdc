package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/prefix"
)

type usageCommand struct {
	Prefix rawArgument `arg:"" optional:"" help:"Divide only the names that begin with this."`
	Limit  int         `default:"20" help:"Maximum number of prefixes to print, apart from those with a quota."`
	quotingFlags
	changeFlags
}

func (*usageCommand) Help() string {
	return "Prints the prefixes that are one segment longer than PREFIX, from the largest on. A segment ends with " +
		"/ or : outside braces, and otherwise with another punctuation mark or before a number. Bytes are those of " +
		"names and values plus 64 per name, which is about their memory on each of the 5 replicas."
}

type usageRow struct {
	jsonPrefix
	prefix.Usage
	QuotaBytes *int64 `json:"quota_bytes,omitempty"`
}

type usageResult struct {
	usageRow
	TombstoneCount int64      `json:"tombstone_count"`
	Prefixes       []usageRow `json:"prefixes"`
	// OmittedCount counts the prefixes beyond --limit. With IsPartial, it is a lower bound.
	OmittedCount int  `json:"omitted_count"`
	IsPartial    bool `json:"is_partial"`
}

func (c *usageCommand) Run(ctx context.Context) error {
	text, err := c.parsePrefix(c.Prefix)
	if err != nil {
		return err
	} else if c.Limit < 1 {
		return newUsageError("--limit is %d, expected at least 1", c.Limit)
	}
	usage, err := measureUsage(ctx, c.changeFlags, admin.UsageOptions{Prefix: text, MaxRowCount: c.Limit})
	if err != nil {
		return err
	}
	result := c.buildResult(text, usage)
	return c.printResult(result, func(output io.Writer) {
		printUsageRows(output, result.Prefixes)
		printUsageSummary(output, result, usage)
	})
}

func measureUsage(ctx context.Context, flags changeFlags, options admin.UsageOptions) (admin.Usage, error) {
	return runAdmin(flags.clusterFlags, flags.Timeout, func(client *admin.Client) (admin.Usage, error) {
		return runWithProgressBar("Measuring", func(onProgress func(float64)) (admin.Usage, error) {
			options.OnProgress = onProgress
			return client.MeasureUsage(ctx, options)
		})
	})
}

// buildResult lists the largest prefixes of usage, and all that have a quota.
func (c *usageCommand) buildResult(text string, usage admin.Usage) usageResult {
	result := usageResult{
		usageRow:       usageRow{jsonPrefix: newJSONPrefix(text), Usage: usage.Total},
		TombstoneCount: usage.TombstoneCount, Prefixes: []usageRow{}, IsPartial: usage.IsPartial,
		OmittedCount: usage.OmittedRowCount,
	}
	limits := make(map[string]*int64)
	for _, quota := range usage.Quotas {
		limits[quota.Prefix] = &quota.LimitBytes
	}
	result.QuotaBytes = limits[text]
	rows := slices.DeleteFunc(usage.Rows, func(row prefix.Row) bool { return limits[row.Prefix] != nil })
	for _, quota := range usage.Quotas {
		if quota.Prefix != text {
			rows = append(rows, prefix.Row{Prefix: quota.Prefix, Usage: quota.Usage})
		}
	}
	prefix.SortRows(rows)
	for _, row := range rows {
		result.Prefixes = append(result.Prefixes, usageRow{newJSONPrefix(row.Prefix), row.Usage, limits[row.Prefix]})
	}
	return result
}

func printUsageRows(output io.Writer, rows []usageRow) {
	if len(rows) > 0 {
		fmt.Fprintln(output, "NAMES\tBYTES\tQUOTA\tPREFIX")
	}
	for _, row := range rows {
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\n",
			row.NameCount, formatByteCount(row.Bytes), row.formatQuota(), quoteIfNeeded(row.getText()))
	}
}

func (r usageRow) formatQuota() string {
	switch {
	case r.QuotaBytes == nil:
		return "-"
	case r.Bytes >= *r.QuotaBytes:
		return formatByteCount(*r.QuotaBytes) + " (reached)"
	}
	usedPercent := int(100 * float64(r.Bytes) / float64(*r.QuotaBytes))
	return fmt.Sprintf("%s (%d%% used)", formatByteCount(*r.QuotaBytes), usedPercent)
}

func printUsageSummary(output io.Writer, result usageResult, usage admin.Usage) {
	if len(result.Prefixes) > 0 {
		fmt.Fprintln(output)
	}
	fmt.Fprintf(output, "Total: %s with %s, and %s.\n", formatCount(result.NameCount, "name"),
		formatByteCount(result.Bytes), formatCount(result.TombstoneCount, "tombstone"))
	if result.QuotaBytes != nil {
		fmt.Fprintf(output, "Quota: %s.\n", result.formatQuota())
	}
	for _, quota := range usage.EnclosingQuotas {
		fmt.Fprintf(output, "It counts toward the quota of %s on %s.\n",
			formatByteCount(quota.LimitBytes), quoteIfNeeded(quota.Prefix))
	}
	if result.IsPartial {
		fmt.Fprintln(output, "There are too many small prefixes to rank them all.")
	} else if result.OmittedCount > 0 {
		fmt.Fprintf(output, "--limit omits %s.\n", formatCount(result.OmittedCount, "smaller row"))
	}
	printPatternHint(output, result.getText())
	if result.getText() == "" && len(result.Prefixes) > 0 {
		fmt.Fprintln(output, `"quoreg usage PREFIX" divides one prefix further.`)
	}
}
