package main

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
)

type inspectCommand struct {
	Name      rawArgument `arg:"" optional:"" help:"Name to inspect."`
	Directory bool        `help:"Inspect the directory registers instead of a name."`
	diagnosisFlags
}

func (c *inspectCommand) Run(ctx context.Context) error {
	if c.Directory == (c.Name != "") {
		return newUsageError("expected either a name or --directory")
	}
	if c.Directory {
		return c.inspectDirectory(ctx)
	}
	inspection, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (admin.NameInspection, error) {
		return client.InspectName(ctx, string(c.Name))
	})
	if err != nil {
		return err
	}
	return c.printResult(inspection, func(output io.Writer) {
		fmt.Fprintln(output, "SHARD\tGROUP\tADDRESS\tTAG\tVALUE")
		for _, replica := range inspection.Replicas {
			fmt.Fprintf(output, "%d\t%v\t%s\t%s\n",
				inspection.Shard, replica.Group, formatCell(replica.Address), formatTagAndValue(replica))
		}
	})
}

func formatTagAndValue(replica admin.NameReplica) string {
	switch {
	case replica.Tag == nil:
		return "-\t" + formatCell(replica.Error)
	case replica.Tag.IsZero():
		return replica.Tag.String() + "\tabsent"
	case replica.IsDeleted:
		return replica.Tag.String() + "\tdeleted"
	}
	return replica.Tag.String() + "\t" + formatCount(replica.ValueBytes, "byte")
}

func (c *inspectCommand) inspectDirectory(ctx context.Context) error {
	registers, err := runAdmin(c.clusterFlags, c.Timeout,
		func(client *admin.Client) ([]admin.RegisterInspection, error) {
			return client.InspectDirectory(ctx)
		})
	if err != nil {
		return err
	}
	return c.printResult(map[string][]admin.RegisterInspection{"registers": registers}, func(output io.Writer) {
		fmt.Fprintln(output, "REGISTER\tADDRESS\tTAG")
		for _, inspection := range registers {
			for _, replica := range inspection.Replicas {
				tag := formatCell(replica.Error)
				if replica.Tag != nil {
					tag = replica.Tag.String()
				}
				fmt.Fprintf(output, "%s\t%s\t%s\n", inspection.Register, formatCell(replica.Address), tag)
			}
		}
	})
}
