package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin/bulk"
)

type putCommand struct {
	nameArgument
	Value rawArgument `arg:"" help:"Value of at most 1 MiB, or - to read it from stdin. Precede one that begins with a hyphen by --."`
	At    *timestamp  `placeholder:"TIME" help:"Version of the value, in RFC 3339 or Unix microseconds. Exits with 6 if the name holds a later one."`
	clientFlags
}

func (c *putCommand) Run(ctx context.Context) (err error) {
	value := []byte(c.Value)
	if c.Value == "-" {
		if value, err = readValue(ctx, os.Stdin); err != nil {
			return fmt.Errorf("read value from stdin: %w", err)
		}
	}
	return c.runWithClient(ctx, func(client *quoreg.Client) error {
		if c.At != nil {
			return client.PutAt(ctx, string(c.Name), time.Time(*c.At), value)
		}
		return client.Put(ctx, string(c.Name), value)
	})
}

// readValue reads input to its end. It returns early if ctx ends, so that Ctrl-C works at a terminal.
func readValue(ctx context.Context, input io.Reader) ([]byte, error) {
	value, err := io.ReadAll(io.LimitReader(bulk.NewCancelableReader(ctx, input), quoreg.MaxValueBytes+1))
	if len(value) > quoreg.MaxValueBytes {
		return nil, newUsageError("value has at least %d bytes, the limit is %d", len(value), quoreg.MaxValueBytes)
	}
	return value, err
}
