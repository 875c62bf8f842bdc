package main

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

type quotaCommand struct {
	Set    quotaSetCommand    `cmd:"" help:"Limit the bytes of the names that begin with a prefix, as usage counts them."`
	List   quotaListCommand   `cmd:"" help:"List the quotas with their usage."`
	Remove quotaRemoveCommand `cmd:"" help:"Remove the quota of a prefix."`
}

// quotaArguments is embedded by the commands that change a quota.
type quotaArguments struct {
	Prefix rawArgument `arg:"" help:"Prefix of 1 to 256 bytes, such as analytics/. It is no pattern."`
	quotingFlags
	changeFlags
}

type quotaResult struct {
	jsonPrefix
	QuotaBytes *int64 `json:"quota_bytes"`
}

type quotaSetCommand struct {
	quotaArguments
	Size byteCount `arg:"" help:"Limit such as 512MiB or 1.5GB. 0 refuses all new names."`
}

func (c *quotaSetCommand) Run(ctx context.Context) error {
	text, err := c.parsePrefix(c.Prefix)
	if err != nil {
		return err
	}
	quota := directory.Quota{Prefix: text, LimitBytes: int64(c.Size)}
	_, err = runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (struct{}, error) {
		return struct{}{}, client.SetQuota(ctx, quota)
	})
	if err != nil {
		return err
	}
	return c.printResult(quotaResult{newJSONPrefix(text), &quota.LimitBytes}, func(output io.Writer) {
		fmt.Fprintf(output, "Names that begin with %q have a quota of %s.\n", text, formatByteCount(quota.LimitBytes))
		printPatternHint(output, text)
	})
}

type quotaRemoveCommand struct{ quotaArguments }

func (c *quotaRemoveCommand) Run(ctx context.Context) error {
	text, err := c.parsePrefix(c.Prefix)
	if err != nil {
		return err
	}
	_, err = runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (struct{}, error) {
		return struct{}{}, client.RemoveQuota(ctx, text)
	})
	if err != nil {
		return err
	}
	return c.printResult(quotaResult{jsonPrefix: newJSONPrefix(text)}, func(output io.Writer) {
		fmt.Fprintf(output, "Removed the quota of %q.\n", text)
	})
}

type quotaListCommand struct{ changeFlags }

type quotaListResult struct {
	Quotas []usageRow `json:"quotas"`
}

func (c *quotaListCommand) Run(ctx context.Context) error {
	usage, err := measureUsage(ctx, c.changeFlags, admin.UsageOptions{})
	if err != nil {
		return err
	}
	rows := make([]usageRow, len(usage.Quotas))
	for index, quota := range usage.Quotas {
		rows[index] = usageRow{newJSONPrefix(quota.Prefix), quota.Usage, &quota.LimitBytes}
	}
	return c.printResult(quotaListResult{rows}, func(output io.Writer) {
		printUsageRows(output, rows)
		if len(rows) == 0 {
			fmt.Fprintln(output, "The cluster has no quota.")
		}
	})
}
