package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

type groupRecoverCommand struct {
	Groups         []directory.GroupID `arg:"" optional:"" name:"group" help:"IDs of all groups that have lost their disks, as status prints them."`
	AcceptDataLoss bool                `help:"Required: accept that acknowledged writes of those groups may be lost, and that older values may return."`
	EmptyNodes     addressList         `placeholder:"ADDR,..." help:"One empty node for each member that is permanently stopped."`
	MovedNodes     addressList         `placeholder:"ADDR,..." help:"Present addresses of members that run on copies of their data directories."`
	RetiredNodes   addressList         `placeholder:"ADDR,..." help:"Former members whose disks are merged too."`
	RemovedGroups  []directory.GroupID `placeholder:"GROUP" help:"Groups that are gone although the remaining disks still list them. The recovered groups take their shards."`
	DryRun         bool                `help:"Check the nodes and print the plan, without changing anything."`
	Abort          bool                `env:"-" help:"Unseal the nodes of an interrupted run that has not formed the new cluster yet."`
	colocationFlags
	changeFlags
}

func (*groupRecoverCommand) Help() string {
	return "Each name of those groups gets the newest version on any remaining disk. All other groups pause for " +
		"about as long as a restart, and writes that are being stored get an unknown outcome. Each other group " +
		"needs 3 running members, and every running node a release after 0.4.0. A stopped member joins when it " +
		"starts, unless its disk may hold writes that the new cluster lacks.\n\n" +
		"If the command is interrupted, nodes stay sealed until you repeat it. Let all nodes answer before you use " +
		"--abort instead."
}

func (c *groupRecoverCommand) Run(ctx context.Context) error {
	options := admin.RecoverOptions{
		Groups: c.Groups, EmptyAddresses: slices.Concat(c.EmptyNodes, c.MovedNodes), RetiredAddresses: c.RetiredNodes,
		RemovedGroups: c.RemovedGroups, AllowColocation: c.AllowColocation, DryRun: c.DryRun,
		OnStep: func(description string) { fmt.Fprintln(os.Stderr, description) },
	}
	switch {
	case c.Abort:
		return c.abortRebuild(ctx, options)
	case len(c.Groups) == 0:
		return newUsageError("expected the ID of each lost group, or --abort")
	case !c.AcceptDataLoss && !c.DryRun:
		return newUsageError("group recover may lose acknowledged writes, and needs --accept-data-loss")
	}
	result, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (admin.RecoverResult, error) {
		return client.RecoverGroups(ctx, options)
	})
	if err != nil {
		return err
	}
	return c.printResult(result, func(output io.Writer) { c.printRecovery(output, result) })
}

func (c *groupRecoverCommand) printRecovery(output io.Writer, result admin.RecoverResult) {
	printMembers(output, result.Groups...)
	serves, isRemoved := "serves", "is removed"
	if c.DryRun {
		serves, isRemoved = "would serve", "would be removed"
	}
	for _, group := range result.Groups {
		if slices.Contains(result.LostGroups, group.Group) {
			fmt.Fprintf(output, "Group %v %s the records that its disks held.\n", group.Group, serves)
		} else {
			fmt.Fprintf(output, "Group %v has a quorum, so no recovery was forced.\n", group.Group)
		}
	}
	for _, group := range result.RemovedGroups {
		fmt.Fprintf(output, "Group %v %s.\n", group, isRemoved)
	}
	switch {
	case result.IsForced && c.DryRun:
		fmt.Fprintf(output, "The rebuild would pause %s for about as long as a restart. Nothing was changed.\n",
			formatCount(result.PausedNodeCount, "node"))
	case result.IsForced:
		fmt.Fprintf(output,
			"The cluster now has the ID %v. Restart any gateway or Go client of release 0.4.0 or earlier.\n",
			result.Cluster)
	}
}

func (c *groupRecoverCommand) abortRebuild(ctx context.Context, options admin.RecoverOptions) error {
	result, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (admin.AbortResult, error) {
		return client.AbortRebuild(ctx, options)
	})
	if err != nil {
		return err
	}
	return c.printResult(result, func(output io.Writer) {
		verb := "Unsealed"
		if c.DryRun {
			verb = "Would unseal"
		}
		fmt.Fprintf(output, "%s %s.\n", verb, formatCount(result.UnsealedNodeCount, "node"))
		for _, address := range result.UnreachableNodes {
			fmt.Fprintf(output, "%s does not answer. If it returns sealed, repeat this command.\n", formatCell(address))
		}
	})
}
