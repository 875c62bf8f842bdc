package main

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/network/hostport"
)

type replaceCommand struct {
	Old  string      `arg:"" help:"Address of the member, as status prints it. With --host, also the name or IP address of its host. It must not answer."`
	New  dialAddress `arg:"" help:"Address of an empty node. With --host, the first address of a nodes command."`
	Host bool        `env:"-" help:"Give every member of the host OLD to the empty nodes of the nodes command at NEW, concurrently."`
	colocationFlags
	changeFlags
}

func (*replaceCommand) Help() string {
	return "Needs 3 serving members, and returns when the new one serves. Refuses while the old node answers, or if " +
		"the new one has too little memory or disk for the records of the group. If the old node starts again, it " +
		"is retired. If it returns before the new one has reached the group, the new one retires instead.\n\n" +
		"A node on a copy of its data directory stays recovering at a new address, until it is passed as NEW."
}

func (c *replaceCommand) Run(ctx context.Context) error {
	if c.Host {
		return c.replaceHost(ctx)
	}
	oldAddress, err := hostport.NormalizeDialAddress(c.Old)
	if err != nil {
		return newUsageError("<old>: %w; a whole host needs --host", err)
	}
	result, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (admin.GroupMembers, error) {
		return client.Replace(ctx, admin.ReplaceOptions{
			OldAddress: oldAddress, NewAddress: string(c.New), AllowColocation: c.AllowColocation,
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

func (c *replaceCommand) replaceHost(ctx context.Context) error {
	result, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (admin.HostReplacement, error) {
		return client.ReplaceHost(ctx, admin.ReplaceHostOptions{
			Old: admin.Host(c.Old), NewAddress: string(c.New), AllowColocation: c.AllowColocation,
		})
	})
	if err != nil {
		return err
	}
	return c.printResult(result, func(output io.Writer) {
		fmt.Fprintln(output, "GROUP\tOLD\tNEW")
		for _, member := range result.Members {
			fmt.Fprintf(output, "%v\t%s\t%s\n",
				member.Group, formatCell(member.OldAddress), formatCell(member.NewAddress))
		}
		fmt.Fprintf(output, "Replaced %s. Every new node serves.\n", formatCount(len(result.Members), "member"))
	})
}
