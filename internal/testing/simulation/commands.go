package simulation

import (
	"context"
	"fmt"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// moveOptions make each record a chunk of its own, so that faults fall between the chunks of a small shard.
var moveOptions = admin.MoveOptions{ChunkBytes: 1}

// procedure is an administrative command with its arguments.
type procedure struct {
	description string
	run         func(client *admin.Client) error
}

// command is one run of a procedure, in its own process.
type command struct {
	*network.Host
	procedure   procedure
	hasReturned bool
	err         error
}

func (c *cluster) startCommand(requested procedure) *command {
	started := &command{Host: c.newHost(platform.RoleAdmin), procedure: requested}
	c.tracef("%s: %s", started.Address, requested.description)
	started.Go(func() {
		started.err = requested.run(admin.NewClient(admin.Config{Runtime: started, Network: started, Seeds: c.seeds}))
		started.hasReturned = true
		c.tracef("%s: %s returned %v", started.Address, requested.description, started.err)
		started.Crash()
	})
	return started
}

// requireCommand runs a procedure, and fails the simulation unless it succeeds.
func (c *cluster) requireCommand(requested procedure) { c.awaitSuccess(c.startCommand(requested)) }

func (c *cluster) awaitSuccess(started *command) bool {
	requested := started.procedure
	if c.awaitProgress(requested.description, started.IsTerminated) && started.err != nil {
		c.Fail(fmt.Errorf("%w: %s: %w; nodes:%s",
			errNoProgress, requested.description, started.err, c.describeMachines()))
	}
	return c.Err() == nil
}

func discardResult[Result any](_ Result, err error) error { return err }

func newInit(founders []*machine, config clusterConfig) procedure {
	return procedure{"init", func(client *admin.Client) error {
		options := admin.InitOptions{
			Addresses: listAddresses(founders), ShardCount: config.shardCount, UsesHashTags: config.usesHashTags,
		}
		return discardResult(client.Init(context.Background(), options))
	}}
}

// newReplace starts an empty node, and returns it with the procedure that makes it replace old.
func (c *cluster) newReplace(old *machine) (*machine, procedure) {
	replacement := c.addReplacement(old)
	options := admin.ReplaceOptions{OldAddress: old.address, NewAddress: replacement.address}
	description := fmt.Sprintf("replace %s %s", old.address, replacement.address)
	return replacement, procedure{description, func(client *admin.Client) error {
		return discardResult(client.Replace(context.Background(), options))
	}}
}

func (c *cluster) addReplacement(old *machine) *machine {
	replacement := c.addMachines(1)[0]
	replacement.target = old.target
	replacement.markDamaged()
	return replacement
}

func newGroupRecover(group directory.GroupID, emptyMachines ...*machine) procedure {
	return newRebuild([]directory.GroupID{group}, emptyMachines...)
}

func newRebuild(groups []directory.GroupID, emptyMachines ...*machine) procedure {
	options := admin.RecoverOptions{Groups: groups, EmptyAddresses: listAddresses(emptyMachines)}
	return procedure{fmt.Sprintf("group recover %v", groups), func(client *admin.Client) error {
		return discardResult(client.RecoverGroups(context.Background(), options))
	}}
}

func newRebuildAbort() procedure {
	return procedure{"group recover --abort", func(client *admin.Client) error {
		return discardResult(client.AbortRebuild(context.Background(), admin.RecoverOptions{}))
	}}
}

func newGroupAdd(founders []*machine) procedure {
	options := admin.AddOptions{Addresses: listAddresses(founders), MoveOptions: moveOptions}
	return procedure{fmt.Sprintf("group add %v", options.Addresses), func(client *admin.Client) error {
		return discardResult(client.AddGroup(context.Background(), options))
	}}
}

// newGroupRemove returns a procedure that removes group and then decommissions its machines.
func (c *cluster) newGroupRemove(group directory.GroupID) procedure {
	return procedure{fmt.Sprintf("group remove %v", group), func(client *admin.Client) error {
		_, err := client.RemoveGroup(context.Background(), group, moveOptions)
		for _, member := range c.machines {
			if err == nil && member.target.Group == group {
				member.decommission()
			}
		}
		return err
	}}
}

func newMove(shard int, destination directory.GroupID) procedure {
	return procedure{fmt.Sprintf("move shard %d to %v", shard, destination), func(client *admin.Client) error {
		return discardResult(client.MoveShards(context.Background(), shard, shard, destination, moveOptions))
	}}
}

func newRebalance() procedure {
	return procedure{"rebalance", func(client *admin.Client) error {
		return discardResult(client.Rebalance(context.Background(), moveOptions))
	}}
}
