package main

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

type checkStopCommand struct {
	Addresses addressList `arg:"" name:"addr" help:"Addresses of the nodes to stop."`
	diagnosisFlags
}

func (c *checkStopCommand) Run(ctx context.Context) error {
	check, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (admin.StopCheck, error) {
		return client.CheckStop(ctx, c.Addresses)
	})
	if err != nil {
		return err
	}
	err = c.printResult(check, func(output io.Writer) {
		for _, group := range check.Groups {
			fmt.Fprintf(output, "Group %v would keep %d of its %d serving members.\n",
				group.Group, group.RemainingMemberCount, group.ServingMemberCount)
		}
		if check.IsSafe {
			fmt.Fprintln(output, "Every quorum stays available.")
		}
	})
	if err == nil && !check.IsSafe {
		err = fmt.Errorf("%w: a group would have fewer than %d serving members", register.ErrUnavailable, quorum.Size)
	}
	return err
}
