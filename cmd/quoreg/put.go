package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin/bulk"
)

type putCommand struct {
	nameArgument
	Value rawArgument `arg:"" help:"Value of at most 1 MiB, or - to read it from stdin. Precede one that begins with a hyphen by --."`
	clientFlags
}

func (c *putCommand) Run(ctx context.Context) (err error) {
	value := []byte(c.Value)
	if c.Value == "-" {
		if value, err = readValue(ctx, os.Stdin); err != nil {
			return fmt.Errorf("read value from stdin: %w", err)
		}
	}
	return c.runWithClient(ctx, func(client *quoreg.Client) error { return client.Put(ctx, string(c.Name), value) })
}

// readValue reads input to its end. It returns early if ctx ends, so that Ctrl-C works at a terminal.
func readValue(ctx context.Context, input io.Reader) ([]byte, error) {
	value, err := io.ReadAll(io.LimitReader(bulk.NewCancelableReader(ctx, input), quoreg.MaxValueBytes+1))
	if len(value) > quoreg.MaxValueBytes {
		return nil, newUsageError("value has at least %d bytes, the limit is %d", len(value), quoreg.MaxValueBytes)
	}
	return value, err
}
