package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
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
		"unless it is printable. With --json, each line is an object, with the deadline of a value that expires. " +
		"The result is not a snapshot."
}

func (c *scanCommand) Run(ctx context.Context) error {
	printPatternHint(os.Stderr, string(c.Prefix))
	cluster, err := c.connectCoordinator(ctx, c.Timeout, c.Zone)
	if err != nil {
		printInvalidLine(c.JSON)
		return err
	}
	defer cluster.Close()
	if err := printRecords(ctx, prepareScan(cluster, string(c.Prefix)), c.JSON); err != nil {
		return fmt.Errorf("scan is incomplete: %w", err)
	}
	return nil
}

// prepareScan returns the names that begin with prefix. It applies scanGCPercent to the process unless GOGC is set.
func prepareScan(cluster *coordinator.Coordinator, prefix string) bulk.Source {
	process.ConfigureCollector(scanGCPercent, 0)
	return bulk.NewClusterSource(cluster, prefix)
}

func appendTextRecord(line []byte, record bulk.Record) []byte {
	line = append(appendQuotedIfNeeded(line, string(record.Name)), '\t')
	return append(appendQuotedIfNeeded(line, string(record.Value)), '\n')
}

// printRecords writes one line per record of source to stdout. JSON output ends within an object until it is complete,
// so that import refuses the output of a command that has failed or was killed.
func printRecords(ctx context.Context, source bulk.Source, isJSON bool) error {
	appendLine, withheldBytes, output := appendTextRecord, 0, io.Writer(os.Stdout)
	if isJSON {
		appendLine, withheldBytes, output = jsonlines.AppendRecord, len("}\n"), jsonlines.Writer{Output: output}
	}
	output = bulk.NewCancelableWriter(ctx, output)
	hasOutput := false
	var buffer []byte
	flushBuffer := func(remainingBytes int) error {
		length := max(len(buffer)-remainingBytes, 0)
		hasOutput = hasOutput || (length > 0 && ctx.Err() == nil)
		_, err := output.Write(buffer[:length])
		buffer = append(buffer[:0], buffer[length:]...)
		return err
	}
	err := source(ctx, func(record bulk.Record) error {
		record.Timestamp = 0 // The records of a backup get the lines of a scan.
		buffer = appendLine(buffer, record)
		if len(buffer) < scanBufferBytes {
			return nil
		}
		return flushBuffer(withheldBytes)
	}, bulk.IgnoreProgress)
	if err == nil {
		withheldBytes = 0
	}
	if err = cmp.Or(err, flushBuffer(withheldBytes)); err != nil && !hasOutput {
		printInvalidLine(isJSON)
	}
	return err
}

// printInvalidLine distinguishes the JSON output of a command that fails before its first record from an empty result.
func printInvalidLine(isJSON bool) {
	if isJSON {
		fmt.Println("{")
	}
}
