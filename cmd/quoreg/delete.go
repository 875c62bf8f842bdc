package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/term"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// sampleNameCount names show whether the prefix of a dry run is the intended one.
	sampleNameCount = 10
	// progressLineInterval applies if stderr is no terminal, and so shows no progress bar.
	progressLineInterval = 2 * time.Second
	// minBatchTimeout is that of the other commands which write thousands of names at a time.
	minBatchTimeout = 10 * time.Second
)

type deleteCommand struct {
	Name   *rawArgument `arg:"" optional:"" help:"Name of 1 to 1,024 bytes."`
	At     *timestamp   `placeholder:"TIME" help:"Version of the deletion, in RFC 3339 or Unix microseconds. Exits with 6 if the name holds a later one."`
	Prefix *rawArgument `env:"-" placeholder:"PREFIX" help:"Delete every name that begins with this, in place of one name. It is no pattern, and may not be empty."`
	DryRun bool         `help:"Count the names of --prefix, and delete nothing."`
	quotingFlags
	clientFlags
	outputFlags
}

func (*deleteCommand) Help() string {
	return "With --prefix, the command slows down while it delays other clients, and can be interrupted and " +
		"repeated. It can miss names that are written meanwhile; \"quoreg quota set PREFIX 0\" stops those first."
}

type deleteResult struct {
	jsonPrefix
	NameCount int64 `json:"name_count"`
	IsDryRun  bool  `json:"is_dry_run"`
	// SampleNames is set by a dry run.
	SampleNames []jsonName `json:"sample_names,omitempty"`
}

func (c *deleteCommand) Run(ctx context.Context) error {
	switch {
	case (c.Name == nil) == (c.Prefix == nil):
		return newUsageError("expected either a name or --prefix")
	case c.Prefix != nil && c.At != nil:
		return newUsageError("--at applies to one name, and not to --prefix")
	case c.Prefix != nil:
		return c.deletePrefix(ctx)
	case c.DryRun || c.Quoted:
		return newUsageError("--dry-run and --quoted need --prefix")
	}
	if err := register.ValidateNameLength(len(*c.Name)); err != nil {
		return err
	}
	return c.runWithClient(ctx, func(client *quoreg.Client) error {
		if c.At != nil {
			return client.DeleteAt(ctx, string(*c.Name), time.Time(*c.At))
		}
		return client.Delete(ctx, string(*c.Name))
	})
}

func (c *deleteCommand) deletePrefix(ctx context.Context) error {
	text, err := c.parsePrefix(*c.Prefix)
	if err != nil {
		return err
	} else if len(text) == 0 || len(text) > register.MaxNameBytes {
		return newUsageError("--prefix has %d bytes, expected 1 to %d; an empty one would delete every name",
			len(text), register.MaxNameBytes)
	} else if err := validateTimeout(c.Timeout); err != nil {
		return err
	}
	cluster, err := c.connectCoordinator(ctx, max(c.Timeout, minBatchTimeout), c.Zone)
	if err != nil {
		return err
	}
	defer cluster.Close()
	process.ConfigureCollector(scanGCPercent, 0)
	names := bulk.NewNameSource(cluster, text)
	result := deleteResult{jsonPrefix: newJSONPrefix(text), IsDryRun: c.DryRun}
	var sample []string
	if c.DryRun {
		_, err = runWithProgressLines("Counting", func(onProgress func(float64)) (struct{}, error) {
			return struct{}{}, names(ctx, func(record bulk.Record) error {
				result.NameCount++
				if len(sample) < sampleNameCount {
					sample = append(sample, string(record.Name))
				}
				return nil
			}, onProgress)
		})
	} else {
		result.NameCount, err = runWithProgressLines("Deleting", func(onProgress func(float64)) (int64, error) {
			return bulk.Delete(ctx, cluster, names, onProgress)
		})
	}
	if err != nil {
		return fmt.Errorf("%w\nrepeat the command to continue", cmp.Or(ctx.Err(), err))
	}
	slices.Sort(sample)
	result.SampleNames = newJSONNames(sample)
	return c.printResult(result, func(output io.Writer) { printDeleteResult(output, result, sample) })
}

func printDeleteResult(output io.Writer, result deleteResult, sample []string) {
	names := formatCount(result.NameCount, "name")
	switch {
	case result.NameCount == 0:
		fmt.Fprintf(output, "No name begins with %q.\n", result.getText())
		printPatternHint(output, result.getText())
	case result.IsDryRun:
		fmt.Fprintf(output, "Would delete %s, such as:\n", names)
		for _, name := range sample {
			fmt.Fprintf(output, "  %s\n", quoteIfNeeded(name))
		}
	default:
		fmt.Fprintf(output, "Deleted %s. The space of the values is free.\n", names)
		fmt.Fprintln(output, "Each name keeps about 65 bytes and its own length until its tombstone is reclaimed. "+
			"A group that is still full usually does that within 30 s; otherwise run \"quoreg reclaim\".")
	}
}

// runWithProgressLines is runWithProgressBar that also reports to a file or pipe.
func runWithProgressLines[Result any](
	label string, task func(onProgress func(fraction float64)) (Result, error),
) (Result, error) {
	if term.IsTerminal(int(os.Stderr.Fd())) {
		return runWithProgressBar(label, task)
	}
	lineTime := time.Now()
	return task(func(fraction float64) {
		if time.Since(lineTime) >= progressLineInterval {
			lineTime = time.Now()
			fmt.Fprintf(os.Stderr, "%s: %.0f%%\n", label, 100*fraction)
		}
	})
}
