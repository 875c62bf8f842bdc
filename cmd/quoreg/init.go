package main

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

type initCommand struct {
	Addresses  addressList `arg:"" name:"addr" help:"Addresses of a multiple of 5 empty nodes."`
	ShardCount *int        `placeholder:"N" help:"Number of shards, which never changes and limits the number of groups. The default is 4096."`
	HashTags   bool        `help:"Keep the names with one hash tag, such as driver/{lagos}/42, in one shard. This never changes."`
	DryRun     bool        `help:"Print the groups and change nothing."`
	colocationFlags
	waitFlags
	tlsFlags
	outputFlags
}

func (*initCommand) Help() string {
	return "Spreads zones and hosts evenly over the groups, and returns when every node serves. Refuses 3 members " +
		"of a group in one zone or on one host, except on loopback. --shard-count is at most 16384, and a power of " +
		"two with --hash-tags. To change either, back up and restore into a new cluster."
}

func (c *initCommand) Run(ctx context.Context) error {
	options := admin.InitOptions{
		Addresses: c.Addresses, UsesHashTags: c.HashTags, AllowColocation: c.AllowColocation, DryRun: c.DryRun,
	}
	if c.ShardCount != nil {
		options.ShardCount = *c.ShardCount
		if options.ShardCount < 1 || options.ShardCount > directory.MaxShardCount {
			return newUsageError("--shard-count is %d, expected 1 to %d", options.ShardCount, directory.MaxShardCount)
		}
	}
	result, err := runAdmin(clusterFlags{tlsFlags: c.tlsFlags}, c.Timeout,
		func(client *admin.Client) (admin.InitResult, error) {
			return client.Init(ctx, options)
		})
	if err != nil {
		return err
	}
	return c.printResult(result, func(output io.Writer) {
		printMembers(output, result.Groups...)
		verb := "serves"
		if c.DryRun {
			verb = "would serve"
		}
		fmt.Fprintf(output, "Cluster %v %s %s in %s.\n",
			result.Cluster, verb, formatCount(result.ShardCount, "shard"), formatCount(len(result.Groups), "group"))
	})
}
