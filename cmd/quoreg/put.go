package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin/bulk"
)

type putCommand struct {
	nameArgument
	Value rawArgument      `arg:"" help:"Value of at most 1 MiB, or - to read it from stdin. Precede one that begins with a hyphen by --."`
	At    *timestamp       `placeholder:"TIME" help:"Version of the value, in RFC 3339 or Unix microseconds. Exits with 6 if the name holds a later one."`
	TTL   positiveDuration `name:"ttl" env:"-" placeholder:"DURATION" help:"Let the value expire this long after the write, or after the time of --at. Examples: 30s, 7d."`
	clientFlags
}

// Validate is called by kong after parsing.
func (c *putCommand) Validate() error {
	if c.At != nil && time.Time(*c.At).IsZero() { // Entry.Timestamp would take it for none.
		return errors.New("--at is in the year 1, expected a time since 2001")
	}
	return nil
}

func (c *putCommand) Run(ctx context.Context) (err error) {
	entry := quoreg.Entry{Name: string(c.Name), Value: []byte(c.Value), TTL: time.Duration(c.TTL)}
	if c.At != nil {
		entry.Timestamp = time.Time(*c.At)
	}
	if c.Value == "-" {
		if entry.Value, err = readValue(ctx, os.Stdin); err != nil {
			return fmt.Errorf("read value from stdin: %w", err)
		}
	}
	return c.runWithClient(ctx, func(client *quoreg.Client) error { return client.PutEntry(ctx, entry) })
}

// readValue reads input to its end. It returns early if ctx ends, so that Ctrl-C works at a terminal.
func readValue(ctx context.Context, input io.Reader) ([]byte, error) {
	value, err := io.ReadAll(io.LimitReader(bulk.NewCancelableReader(ctx, input), quoreg.MaxValueBytes+1))
	if len(value) > quoreg.MaxValueBytes {
		return nil, newUsageError("value has at least %d bytes, the limit is %d", len(value), quoreg.MaxValueBytes)
	}
	return value, err
}
