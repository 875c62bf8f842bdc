package main

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
)

type replaceCommand struct {
	Old dialAddress `arg:"" help:"Address of the member, as status prints it. It must not answer."`
	New dialAddress `arg:"" help:"Address of an empty node."`
	colocationFlags
	changeFlags
}

func (c *replaceCommand) Run(ctx context.Context) error {
	result, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (admin.GroupMembers, error) {
		return client.Replace(ctx, admin.ReplaceOptions{
			OldAddress: string(c.Old), NewAddress: string(c.New), AllowColocation: c.AllowColocation,
		})
	})
	if err != nil {
		return err
	}
	return c.printResult(result, func(output io.Writer) {
		printMembers(output, result)
		fmt.Fprintf(output, "%s serves in group %v.\n", c.New, result.Group)
	})
}
