package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/korimo/quoreg"
)

const scanBufferBytes = 64 << 10

type scanCommand struct {
	Prefix rawArgument `arg:"" optional:"" help:"List only the names that begin with this."`
	clientFlags
	outputFlags
}

func (*scanCommand) Help() string {
	return "Prints one line per name, in no particular order: the name, a tab and the value, each quoted unless it is " +
		"printable. With --json, each line is an object. The result is not a snapshot."
}

func (c *scanCommand) Run(ctx context.Context) error {
	output := bufio.NewWriterSize(os.Stdout, scanBufferBytes)
	encoder := newJSONEncoder(output)
	err := c.runWithClient(ctx, func(client *quoreg.Client) error {
		var line []byte
		for entry, err := range client.Scan(ctx, string(c.Prefix)) {
			if err != nil {
				return fmt.Errorf("scan is incomplete: %w", err)
			}
			if c.JSON {
				err = encoder.Encode(newJSONEntry(entry.Name, entry.Value))
			} else {
				line = append(appendQuotedIfNeeded(line[:0], entry.Name), '\t')
				line = append(appendQuotedIfNeeded(line, string(entry.Value)), '\n')
				_, err = output.Write(line)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return cmp.Or(err, output.Flush())
}
