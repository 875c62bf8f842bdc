package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/admin/jsonlines"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform/process"
)

const (
	scanBufferBytes = 64 << 10
	// The live heap of a scan has under 10 MB, so the default of 100 would start a collection every few chunks.
	scanGCPercent = 800
)

type scanCommand struct {
	Prefix rawArgument `arg:"" optional:"" help:"List only the names that begin with this."`
	clientFlags
	outputFlags
}

func (*scanCommand) Help() string {
	return "Prints one line per name, in no particular order: the name, a tab and the value, each quoted " +
		"unless it is printable. With --json, each line is an object. The result is not a snapshot."
}

func (c *scanCommand) Run(ctx context.Context) error {
	cluster, err := c.connectCoordinator(ctx, c.Timeout, c.Zone)
	if err != nil {
		return err
	}
	defer cluster.Close()
	appendLine := appendTextRecord
	if c.JSON {
		appendLine = jsonlines.AppendRecord
	}
	if err := printRecords(ctx, prepareScan(cluster, string(c.Prefix)), appendLine); err != nil {
		return fmt.Errorf("scan is incomplete: %w", err)
	}
	return nil
}

// prepareScan returns the names that begin with prefix. It applies scanGCPercent to the process unless GOGC is set.
func prepareScan(cluster *coordinator.Coordinator, prefix string) bulk.Source {
	process.ConfigureCollector(scanGCPercent, 0)
	return bulk.NewClusterSource(cluster, prefix)
}

func appendTextRecord(line, name, value []byte) []byte {
	line = append(appendQuotedIfNeeded(line, string(name)), '\t')
	return append(appendQuotedIfNeeded(line, string(value)), '\n')
}

// printRecords writes one line per record of source to stdout.
func printRecords(ctx context.Context, source bulk.Source, appendLine func(line, name, value []byte) []byte) error {
	output := bufio.NewWriterSize(os.Stdout, scanBufferBytes)
	err := source(ctx, func(record bulk.Record) error {
		_, err := output.Write(appendLine(output.AvailableBuffer(), record.Name, record.Value))
		return err
	}, bulk.IgnoreProgress)
	return cmp.Or(err, output.Flush())
}
