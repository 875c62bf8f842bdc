package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

type checkStopCommand struct {
	Addresses addressList `arg:"" optional:"" name:"addr" help:"Addresses of the nodes to stop."`
	// QUOREG_HOST and QUOREG_ZONE describe the local machine, so they select no nodes.
	Host []string `env:"-" sep:"none" placeholder:"HOST" help:"Check every node on this host: the --host of its nodes, its IP address, or the address of one of its nodes. Repeatable."`
	Zone []string `env:"-" sep:"none" placeholder:"ZONE" help:"Check every node in this zone. Repeatable."`
	diagnosisFlags
}

func (*checkStopCommand) Help() string {
	return "Each group must keep 3 members that serve and report no storage error. A full member counts again " +
		"within two minutes of getting space. An address without --host selects only that node. The command " +
		"reserves nothing, so two operators can both get 0."
}

func (c *checkStopCommand) Run(ctx context.Context) error {
	var domains []admin.Domain
	for _, host := range c.Host {
		domains = append(domains, admin.Host(host))
	}
	for _, zone := range c.Zone {
		domains = append(domains, admin.Zone(zone))
	}
	if len(c.Addresses)+len(domains) == 0 {
		return newUsageError("expected addresses of nodes, --host or --zone")
	}
	check, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (admin.StopCheck, error) {
		return client.CheckStop(ctx, c.Addresses, domains...)
	})
	if err != nil {
		return err
	}
	err = c.printResult(check, func(output io.Writer) {
		for _, group := range check.Groups {
			fmt.Fprintf(output, "Group %v would keep %d of its %d serving members.\n",
				group.Group, group.RemainingMemberCount, group.ServingMemberCount)
		}
		if len(check.UncheckedAddresses) > 0 {
			fmt.Fprintf(output, "Not checked, but run by the same quoreg nodes: %s. --host checks them too.\n",
				quoteIfNeeded(strings.Join(check.UncheckedAddresses, ",")))
		}
		if check.IsSafeWithUnchecked {
			fmt.Fprintln(output, "Every quorum stays available.")
		} else if check.IsSafe {
			fmt.Fprintln(output, "Stop only the checked nodes: stopping their quoreg nodes would lose a quorum.")
		}
	})
	if err == nil && !check.IsSafe {
		err = fmt.Errorf("%w: a group would have fewer than %d serving members that can store every name",
			register.ErrUnavailable, quorum.Size)
	}
	return err
}
