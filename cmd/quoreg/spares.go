package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

type sparesCommand struct {
	Suspend sparesSuspendCommand `cmd:"" help:"Keep spares from replacing members, for maintenance."`
	Resume  sparesResumeCommand  `cmd:"" help:"Let spares replace members again."`
}

type sparesSuspendCommand struct {
	For positiveDuration `env:"-" placeholder:"DURATION" help:"Resume automatically after this long. Examples: 2h, 1d (default: only by spares resume)."`
	changeFlags
}

func (c *sparesSuspendCommand) Run(ctx context.Context) error {
	return changeSuspension(c.changeFlags, func(client *admin.Client) (admin.Suspension, error) {
		return client.SuspendReplacement(ctx, time.Duration(c.For))
	})
}

type sparesResumeCommand struct{ changeFlags }

func (c *sparesResumeCommand) Run(ctx context.Context) error {
	return changeSuspension(c.changeFlags, func(client *admin.Client) (admin.Suspension, error) {
		return client.ResumeReplacement(ctx)
	})
}

func changeSuspension(flags changeFlags, change func(*admin.Client) (admin.Suspension, error)) error {
	suspension, err := runAdmin(flags.clusterFlags, flags.Timeout, change)
	if err != nil {
		return err
	}
	return flags.printResult(suspension, func(output io.Writer) {
		fmt.Fprintln(output, describeSuspension(suspension))
	})
}

func describeSuspension(suspension admin.Suspension) string {
	switch {
	case !suspension.IsSuspended:
		return "Automatic replacement is enabled."
	case suspension.EndTime.IsZero():
		return "Automatic replacement is suspended until you run quoreg spares resume."
	}
	return fmt.Sprintf("Automatic replacement is suspended until %s.", suspension.EndTime.Format(time.RFC3339))
}

// printSpareStatus prints nothing for a healthy cluster that uses no spares. A summary lists only the first spares.
func printSpareStatus(output io.Writer, status admin.Status, isSummary bool) {
	needsSpare := slices.ContainsFunc(status.Nodes, func(node admin.NodeReport) bool {
		return node.Group != "" && (node.State == wire.StateUnreachable || node.State == wire.StateFailed)
	})
	switch {
	case len(status.Spares) > 0 && isSummary:
		fmt.Fprintln(output)
		printFirstRows(output, status.Spares, maxProblemRows, printSpares)
	case len(status.Spares) > 0:
		fmt.Fprintln(output)
		printSpares(output, status.Spares)
	case needsSpare:
		fmt.Fprintln(output, "\nNo spare is running, so no member is replaced automatically. "+
			"Restart the members that are down, start a spare, or run quoreg replace.")
	}
	if status.Replacement.IsSuspended {
		fmt.Fprintln(output, "\n"+describeSuspension(status.Replacement))
	}
}

func printSpares(output io.Writer, spares []wire.SpareReport) {
	fmt.Fprintln(output, "SPARE\tZONE\tHOST\tNODES\tREPLACE AFTER\tSTATE\tREPLACES\tWAITS BECAUSE")
	for _, spare := range spares {
		replaced := "-"
		if spare.SilentMemberCount > 0 {
			replaced = formatCount(spare.SilentMemberCount, "member") + " on " + formatCell(spare.SilentHost)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%v\t%s\t%s\t%s\n",
			formatCell(spare.Address), formatCell(spare.Zone), formatCell(spare.Host), spare.NodeCount,
			spare.ReplaceAfter, formatCell(string(spare.State)), replaced, formatCell(spare.Detail))
	}
}
