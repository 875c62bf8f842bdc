package admin

import (
	"context"
	"errors"
	"testing"

	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func limitMemory(config *node.Config) { config.Storage.MaxMemoryBytes = 460 << 10 }

// limitPhysicalMemory makes a node refuse every added record, also that of a write-back, from 400 KiB on.
func limitPhysicalMemory(config *node.Config) { config.Storage.PhysicalMemoryBytes = 500 << 10 }

var smallNodeConfigurations = map[string]func(*node.Config){
	"disk": limitDisk, "memory": limitMemory, "physical memory": limitPhysicalMemory,
}

// requireNoSpace checks the result of a command whose destination is too small.
func (c *testCluster) requireNoSpace(err error) {
	c.t.Helper()
	if !errors.Is(err, register.ErrNoSpace) {
		c.t.Fatalf("error = %v, expected ErrNoSpace", err)
	}
	if moves := c.getStatus().UnfinishedMoves; len(moves) > 0 {
		c.t.Fatalf("unfinished moves = %+v, expected none", moves)
	}
	c.checkRecords()
}

// addUncheckedTarget leaves the state of a move that was interrupted before its destination became too small.
func (c *testCluster) addUncheckedTarget(run directory.Move) {
	client := c.newClient()
	connection, err := client.connectToAllGroups(c.t.Context())
	c.requireSuccess(err)
	c.requireSuccess(getError(client.newMover(connection, MoveOptions{}).addTarget(c.t.Context(),
		connection.Directory(), run)))
	c.requireSuccess(client.syncAllGroups(c.t.Context(), connection))
}

func (c *testCluster) drainGroup(group directory.GroupID) {
	client := c.newClient()
	connection, err := client.connectToAllGroups(c.t.Context())
	c.requireSuccess(err)
	m, draining := client.newMover(connection, MoveOptions{}), removal{group: group}
	c.requireSuccess(m.storeRegisters(c.t.Context(), draining.newStateRegister(directory.GroupDraining), group))
}

func TestF101RemovalIntoASmallGroupChangesNothing(t *testing.T) {
	for name, configure := range smallNodeConfigurations {
		t.Run(name, func(t *testing.T) {
			c, initial := startTestCluster(t, 1)
			c.writeRecords(600, 1000)
			c.addEmptyGroup(configure)
			for _, options := range []MoveOptions{{DryRun: true}, {}} {
				c.requireNoSpace(getError(c.newClient().RemoveGroup(t.Context(), initial[0].Group, options)))
			}
			for _, group := range c.getStatus().Groups {
				if group.State != directory.GroupActive.String() || group.ShardCount%testShardCount != 0 {
					t.Errorf("group = %+v, expected an active one with all shards or none", group)
				}
			}
		})
	}
}

func TestF101DrainingOwnerTakesBackAShardThatDoesNotFit(t *testing.T) {
	for _, name := range []string{"disk", "physical memory"} {
		t.Run(name, func(t *testing.T) {
			c, initial := startTestCluster(t, 1)
			c.writeRecords(400, 10_000)
			source, small := initial[0].Group, c.addEmptyGroup(smallNodeConfigurations[name]).Group
			c.drainGroup(source)
			c.addUncheckedTarget(directory.Move{FirstShard: 2, LastShard: 2, Source: source, Destination: small})
			options := MoveOptions{ChunkBytes: 16 << 10}
			c.requireNoSpace(getError(c.newClient().RemoveGroup(t.Context(), source, options)))
			c.writeRecords(410, 10_000)

			c.addEmptyGroup()
			for _, group := range []directory.GroupID{small, source} {
				c.requireSuccess(getError(c.newClient().RemoveGroup(t.Context(), group, MoveOptions{})))
			}
			c.stopNodes(getAddresses(initial[0])...)
			c.checkBalanced(1)
		})
	}
}

// An interruption must not leave a target that the write-backs of reads would fill.
func TestF101MoveAddsNoTargetThatCannotHoldItsShard(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	c.writeRecords(400, 10_000)
	options := AddOptions{Addresses: c.addNodes(5, limitPhysicalMemory)}
	var additionErr error
	c.runUntilKilled(isMoveFrame, func(ctx context.Context, client *Client) error {
		additionErr = getError(client.AddGroup(ctx, options))
		return nil
	})
	c.requireNoSpace(additionErr)
}

// The plan starts with other shards, whose move to the same group fails first.
func TestF101RebalanceReturnsEveryUnfinishedMoveToAFullGroup(t *testing.T) {
	c, initial := startTestCluster(t, 1)
	c.writeRecords(400, 10_000)
	small := c.addEmptyGroup(limitPhysicalMemory).Group
	for _, shard := range []int{0, 2} {
		c.addUncheckedTarget(
			directory.Move{FirstShard: shard, LastShard: shard, Source: initial[0].Group, Destination: small})
	}
	c.requireNoSpace(getError(c.newClient().Rebalance(t.Context(), MoveOptions{ChunkBytes: 16 << 10})))
}
