package main

import (
	"context"
	"time"

	"github.com/korimo/quoreg"
)

type deleteCommand struct {
	nameArgument
	At *timestamp `placeholder:"TIME" help:"Version of the deletion, in RFC 3339 or Unix microseconds. Exits with 6 if the name holds a later one."`
	clientFlags
}

func (c *deleteCommand) Run(ctx context.Context) error {
	return c.runWithClient(ctx, func(client *quoreg.Client) error {
		if c.At != nil {
			return client.DeleteAt(ctx, string(c.Name), time.Time(*c.At))
		}
		return client.Delete(ctx, string(c.Name))
	})
}
