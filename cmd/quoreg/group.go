package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

type groupCommand struct {
	Add     groupAddCommand     `cmd:"" help:"Add a group per 5 empty nodes, and rebalance."`
	Remove  groupRemoveCommand  `cmd:"" help:"Move every shard away from a group, so that its nodes can be shut down."`
	Recover groupRecoverCommand `cmd:"" help:"Restart a group that lost a majority of its disks."`
}

type groupAddCommand struct {
	Addresses addressList `arg:"" name:"addr" help:"Addresses of a multiple of 5 empty nodes."`
	Rebalance bool        `default:"true" negatable:"" help:"Move an equal share of the data to the new groups."`
	colocationFlags
	moveFlags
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

type groupRecoverCommand struct {
	Group          directory.GroupID `arg:"" help:"ID of the group, as status prints it."`
	AcceptDataLoss bool              `help:"Required: accept that acknowledged writes may be lost, and that older values may return."`
	EmptyNodes     addressList       `placeholder:"ADDR,..." help:"One empty node for each member that is permanently stopped."`
	MovedNodes     addressList       `placeholder:"ADDR,..." help:"Present addresses of members that run on copies of their data directories."`
	RetiredNodes   addressList       `placeholder:"ADDR,..." help:"Former members whose disks are merged too."`
	colocationFlags
	changeFlags
}

func (c *groupRecoverCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return newUsageError("group recover may lose acknowledged writes, and needs --accept-data-loss")
	}
	c.Seeds = append(c.Seeds, c.RetiredNodes...) // They may hold the only directory.
	result, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (admin.RecoverResult, error) {
		return client.RecoverGroup(ctx, admin.RecoverOptions{
			Group: c.Group, EmptyAddresses: slices.Concat(c.EmptyNodes, c.MovedNodes),
			RetiredAddresses: c.RetiredNodes, AllowColocation: c.AllowColocation,
		})
	})
	if err != nil {
		return err
	}
	return c.printResult(result, func(output io.Writer) {
		printMembers(output, result.GroupMembers)
		if result.IsForced {
			fmt.Fprintf(output, "Group %v serves the records that its disks held.\n", c.Group)
		} else {
			fmt.Fprintf(output, "Group %v has a quorum, so no recovery was forced.\n", c.Group)
		}
	})
}
