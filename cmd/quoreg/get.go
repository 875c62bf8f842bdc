package main

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/term"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin/jsonlines"
)

type getCommand struct {
	nameArgument
	clientFlags
	outputFlags
}

func (*getCommand) Help() string {
	return "A pipe or a file receives the exact bytes. A terminal receives one line, quoted unless it is printable."
}

func (c *getCommand) Run(ctx context.Context) error {
	return c.runWithClient(ctx, func(client *quoreg.Client) error {
		value, err := client.Get(ctx, string(c.Name))
		switch {
		case err != nil:
			err = fmt.Errorf("get %q: %w", c.Name, err)
		case c.JSON:
			_, err = os.Stdout.Write(jsonlines.AppendRecord(nil, []byte(c.Name), value))
		case term.IsTerminal(int(os.Stdout.Fd())):
			_, err = fmt.Println(quoteIfNeeded(string(value)))
		default:
			_, err = os.Stdout.Write(value)
		}
		return err
	})
}
