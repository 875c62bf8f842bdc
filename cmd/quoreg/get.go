package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/term"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/admin/jsonlines"
)

type getCommand struct {
	nameArgument
	clientFlags
	outputFlags
}

func (*getCommand) Help() string {
	return "A pipe or a file receives the exact bytes. A terminal receives one line, quoted unless it is printable. " +
		"--json adds the timestamp of the version, and the deadline of a value that expires, in Unix microseconds."
}

func (c *getCommand) Run(ctx context.Context) error {
	return c.runWithClient(ctx, func(client *quoreg.Client) error {
		entry, err := client.GetEntry(ctx, string(c.Name))
		switch {
		case err != nil:
			err = fmt.Errorf("get %q: %w", c.Name, err)
		case c.JSON:
			_, err = os.Stdout.Write(jsonlines.AppendRecord(nil, bulk.Record{
				Name: []byte(c.Name), Value: entry.Value,
				Timestamp: toMicroseconds(entry.Version), Deadline: toMicroseconds(entry.Deadline),
			}))
		case term.IsTerminal(int(os.Stdout.Fd())):
			_, err = fmt.Println(quoteIfNeeded(string(entry.Value)))
		default:
			_, err = os.Stdout.Write(entry.Value)
		}
		return err
	})
}

// toMicroseconds returns Unix microseconds, and 0 for the zero time.
func toMicroseconds(moment time.Time) uint64 { return uint64(max(moment.UnixMicro(), 0)) }
