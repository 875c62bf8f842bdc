package main

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

type groupCommand struct {
	Add     groupAddCommand     `cmd:"" help:"Add a group per 5 empty nodes, and rebalance."`
	Remove  groupRemoveCommand  `cmd:"" help:"Move every shard away from a group, so that its nodes can be shut down."`
	Recover groupRecoverCommand `cmd:"" help:"Rebuild the cluster after groups have lost a majority of their disks."`
}

type groupAddCommand struct {
	Addresses addressList `arg:"" name:"addr" help:"Addresses of a multiple of 5 empty nodes."`
	Rebalance bool        `default:"true" negatable:"" help:"Move an equal share of the data to the new groups."`
	colocationFlags
	moveFlags
}

func (*groupAddCommand) Help() string {
	return "If the command is interrupted, the data stays available, but check-stop and other moves can exit with 3 " +
		"until you repeat it with the same addresses. Keep the data directories of the new nodes: they hold the " +
		"only copies of the shards that have moved. group remove undoes an addition."
}

func (c *groupAddCommand) Run(ctx context.Context) error {
	result, err := runMoves(c.moveFlags,
		func(client *admin.Client, options admin.MoveOptions) (admin.AddResult, error) {
			return client.AddGroup(ctx, admin.AddOptions{
				Addresses: c.Addresses, AllowColocation: c.AllowColocation, SkipRebalance: !c.Rebalance,
				MoveOptions: options,
			})
		})
	if err != nil {
		return err
	}
	return c.printResult(result, func(output io.Writer) {
		printMembers(output, result.Groups...)
		fmt.Fprintln(output)
		c.printMoveResult(output, result.MoveResult)
	})
}

type groupRemoveCommand struct {
	Group directory.GroupID `arg:"" optional:"" help:"ID of the group, as status prints it."`
	Host  string            `env:"-" placeholder:"HOST" help:"Remove every group that has a member on this host, in place of one group."`
	moveFlags
}

func (*groupRemoveCommand) Help() string {
	return "A removal cannot be undone: from its start the group is draining, and receives no further shards. It " +
		"starts only if they fit into the other groups, whose 10% reserve it may use. If two removals leave no " +
		"active group, both stop safely; add a group and repeat them. A group without shards needs no quorum to be " +
		"removed.\n\n" +
		"Afterward, delete the nodes from every seed list and shut them down. To reuse them, delete their data " +
		"directories."
}

func (c *groupRemoveCommand) Run(ctx context.Context) error {
	if (c.Group == 0) == (c.Host == "") {
		return newUsageError("expected either the ID of a group or --host")
	}
	result, err := runMoves(c.moveFlags,
		func(client *admin.Client, options admin.MoveOptions) (admin.RemoveResult, error) {
			if c.Host != "" {
				return client.RemoveHost(ctx, admin.Host(c.Host), options)
			}
			moves, err := client.RemoveGroup(ctx, c.Group, options)
			return admin.RemoveResult{MoveResult: moves}, err
		})
	if err != nil {
		return err
	}
	return c.printResult(result, func(output io.Writer) {
		subject := fmt.Sprintf("Group %v", c.Group)
		if c.Host != "" {
			subject = "Each of these groups"
			printMembers(output, result.Groups...)
			fmt.Fprintln(output)
		}
		c.printMoveResult(output, result.MoveResult)
		if !c.DryRun {
			fmt.Fprintf(output,
				"%s is removed. Delete its nodes from every seed list, and then shut them down.\n", subject)
		}
	})
}
