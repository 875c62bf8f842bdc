package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strconv"

	"golang.org/x/term"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// maxUnsummarizedNodeCount is the size of the largest cluster whose full tables fit on one screen.
const maxUnsummarizedNodeCount = 25

type statusCommand struct {
	Summary bool `xor:"detail" help:"Summarize by zone and host, and list only problems (default: on a terminal, above 25 nodes)."`
	All     bool `xor:"detail" help:"List every node and group, also on a terminal."`
	Check   bool `env:"-" help:"Exit with 3 unless every group has five serving members that can store."`
	diagnosisFlags
}

func (*statusCommand) Help() string {
	return "Needs no quorum. Exits with 0 if a seed answers, unless wrong clocks have made current timestamps " +
		"expire. A retired node is listed only if it is a seed. The row of a host has the sum of its records, and " +
		"the worst of its other values. With --json, each group has has_quorum and tolerated_failure_count."
}

func (c *statusCommand) Run(ctx context.Context) error {
	status, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (admin.Status, error) {
		return client.GetStatus(ctx)
	})
	if err != nil {
		return err
	}
	isLarge := len(status.Nodes) > maxUnsummarizedNodeCount
	// Scripts read the row of a node from a pipe.
	isSummary := c.Summary || (isLarge && !c.All && term.IsTerminal(int(os.Stdout.Fd())))
	err = c.printResult(status, func(output io.Writer) {
		if isSummary {
			printStatusSummary(output, status)
		} else {
			printStatusTables(output, status)
		}
		if isLarge && !isSummary {
			fmt.Fprintln(output)
			printHostSummary(output, status)
		}
		printSpareStatus(output, status, isSummary)
		printMixedVersions(output, status.Nodes)
		if len(status.Groups) > 0 {
			printHashTagStatus(output, status)
		}
		if len(status.UnfinishedMoves) > 0 {
			fmt.Fprintln(output, "\nUnfinished moves (if no command is running, quoreg rebalance finishes them):")
			printMoves(output, status.UnfinishedMoves)
		}
	})
	if err == nil && c.Check {
		err = status.CheckRedundancy()
	}
	return cmp.Or(err, status.CheckThresholds())
}

func printStatusTables(output io.Writer, status admin.Status) {
	printNodeReports(output, status.Nodes)
	if len(status.Groups) > 0 {
		fmt.Fprintln(output)
		printGroupReports(output, status.Groups)
	}
}

func printNodeReports(output io.Writer, nodes []admin.NodeReport) {
	fmt.Fprintln(output,
		"ADDRESS\tGROUP\tSTATE\tZONE\tVERSION\tRECORDS\tSYNC P99\tFREE MEMORY\tFREE DISK\tROUND TRIP\tPROBLEM")
	for _, node := range nodes {
		usage := "-\t-\t-\t-\t-"
		if node.State != wire.StateUnreachable {
			usage = fmt.Sprintf("%d\t%.1f ms\t%s\t%s\t%.1f ms", node.RecordCount, node.SyncP99Milliseconds,
				formatByteCount(node.FreeMemoryBytes), formatByteCount(node.FreeDiskBytes), node.RoundTripMilliseconds)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			formatCell(node.Address), formatCell(node.Group), node.State,
			formatCell(node.Zone), formatCell(node.Version), usage, formatCell(describeNodeProblem(node)))
	}
}

func describeNodeProblem(node admin.NodeReport) string {
	switch {
	case node.Error != "":
		return node.Error
	case node.State == wire.StateRecovering && !node.IsTrusted:
		return "disk is untrusted"
	case node.IsNearLimit:
		return "near its memory or disk limit"
	case node.IsSlow:
		return "slow to answer"
	}
	return ""
}

func printGroupReports(output io.Writer, groups []admin.GroupReport) {
	fmt.Fprintln(output, "GROUP\tSTATE\tSHARDS\tSERVING\tTOLERATED FAILURES\tSLOW MEMBERS\tTOMBSTONES\tCYCLES")
	for _, group := range groups {
		tolerance := "no quorum"
		if group.HasQuorum {
			tolerance = strconv.Itoa(group.ToleratedFailureCount)
		}
		fmt.Fprintf(output, "%v\t%s\t%d\t%d of %d\t%s\t%d\t%d\t%d\n", group.Group, group.State, group.ShardCount,
			group.ServingMemberCount, quorum.MemberCount, tolerance, group.SlowMemberCount,
			group.TombstoneCount, group.ReclamationCycleCount)
	}
}

func printMoves(output io.Writer, moves []directory.Move) {
	fmt.Fprintln(output, "SHARDS\tSOURCE\tDESTINATION")
	for _, move := range moves {
		fmt.Fprintf(output, "%d-%d\t%v\t%v\n", move.FirstShard, move.LastShard, move.Source, move.Destination)
	}
}
