package admin

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestF30NodesOfAnotherClusterAreRefused(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	members, foreign := slices.Clone(c.seeds), c.addNodes(5)
	c.requireSuccess(getError(c.newClient().Init(t.Context(), InitOptions{Addresses: foreign})))
	for range 10 { // Connect begins at a random seed.
		_, err := cluster.Connect(t.Context(), c.newClient().pool, slices.Concat(members, foreign[:1]))
		if !errors.Is(err, register.ErrInvalidArgument) {
			t.Fatalf("Connect with the seeds of two clusters = %v, expected ErrInvalidArgument", err)
		}
	}
	empty := c.addNodes(1)[0] // Its address depends on the length of c.seeds.
	c.seeds = members
	c.requireError(getError(c.newClient().CheckStop(t.Context(), foreign[:3])), "is in cluster")

	c.network.SetListenAddress("alias.test:7400", c.network.GetListenAddress(members[1]))
	c.stopNodes(foreign[0])
	harmless := []string{members[0], "alias.test:7400", foreign[0], empty}
	c.requireSuccess(getError(cluster.Connect(t.Context(), c.newClient().pool, harmless)))
}

func TestF30RepeatedReplaceChecksTheOldAddress(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	for oldAddress := c.seeds[0]; len(c.seeds) < 7; {
		options := ReplaceOptions{OldAddress: oldAddress, NewAddress: c.addNodes(1)[0]}
		c.stopNodes(oldAddress)
		for range 2 {
			c.requireSuccess(getError(c.newClient().Replace(t.Context(), options)))
		}
		options.OldAddress, oldAddress = "typo.test:7400", options.NewAddress
		c.requireError(getError(c.newClient().Replace(t.Context(), options)), "no member has the address")
	}
}

func TestF39ReplaceRefusesANodeWithTooLittleSpace(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	c.writeRecords(1000, 2000)
	c.stopNodes(c.seeds[0])
	for flag, configure := range map[string]func(*node.Config){
		"--max-memory-bytes": func(config *node.Config) { config.Storage.MaxMemoryBytes = 512 << 10 },
		"--max-disk-bytes":   func(config *node.Config) { config.Storage.MaxDiskBytes = 3 << 20 },
	} {
		options := ReplaceOptions{OldAddress: c.seeds[0], NewAddress: c.addNodes(1, configure)[0]}
		c.requireError(getError(c.newClientWithTimeout(5*time.Second).Replace(t.Context(), options)), flag)
	}
	c.startNodes(c.seeds[0]) // It is still the member.
	c.requireSuccess(c.newClient().waitForRecovery(t.Context(), c.seeds[0]))
}

// interruptGroupAdd kills a group add after its first join, and spreads the directory of the node that has joined.
func (c *testCluster) interruptGroupAdd(addresses []string) (joinedAddress string) {
	var hasJoined bool
	c.runUntilKilled(func(_ int, header []byte) bool {
		request, _, _ := wire.ParseRequest(header)
		if request.Kind == wire.Join.Kind && !hasJoined {
			hasJoined = true
			return false
		}
		return request.Kind == wire.Join.Kind
	}, func(ctx context.Context, client *Client) error {
		return getError(client.AddGroup(ctx, AddOptions{Addresses: addresses}))
	})
	client := c.newClient()
	founders, err := client.fetchFounders(c.t.Context(), addresses)
	c.requireSuccess(err)
	connection, err := cluster.Connect(c.t.Context(), client.pool, []string{founders[0].Address})
	c.requireSuccess(err)
	c.requireSuccess(client.syncGroup(c.t.Context(), connection, connection.Directory().GetPlacement(0).Owner.Group))
	return founders[0].Address
}

func TestF43GroupAddFinishesAfterItsNodesAreWiped(t *testing.T) {
	for name, testCase := range map[string]struct {
		addedGroupCount      int
		isJoinedNodeRetained bool
	}{
		"the only joined node":               {addedGroupCount: 1},
		"the only joined node of two groups": {addedGroupCount: 2},
		"all but the joined node":            {addedGroupCount: 1, isJoinedNodeRetained: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startTestCluster(t, 1)
			addresses := c.addNodes(5 * testCase.addedGroupCount)
			joinedAddress := c.interruptGroupAdd(addresses)
			c.wipeNodes(slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
				return (address == joinedAddress) == testCase.isJoinedNodeRetained
			})...)
			for _, isDryRun := range []bool{true, false, false} {
				options := AddOptions{Addresses: addresses, MoveOptions: MoveOptions{DryRun: isDryRun}}
				c.requireSuccess(getError(c.newClientWithTimeout(DefaultTimeout).AddGroup(t.Context(), options)))
			}
			c.checkBalanced(1 + testCase.addedGroupCount)
		})
	}
}

func TestF43GroupAddNeverRestartsAGroupThatHasShards(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	options := AddOptions{Addresses: c.addNodes(5)}
	c.requireSuccess(getError(c.newClient().AddGroup(t.Context(), options)))
	c.wipeNodes(options.Addresses...)
	c.requireError(getError(c.newClient().AddGroup(t.Context(), options)), "already the address of a member")
}

func TestF43GroupAddRemovesTheSecondGroupOfTheSameNodes(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	addresses, delayed := c.addNodes(5), c.newClient()
	founders, err := delayed.fetchFounders(t.Context(), addresses)
	c.requireSuccess(err)
	s, err := delayed.probeCluster(t.Context(), testTimeout)
	c.requireSuccess(err)
	groups, err := formGroups(founders, false)
	c.requireSuccess(err)
	requests, _ := prepareJoins(founders, groups, s.getSecret())
	encoded := wire.EncodeDirectory(s.connection.Directory().Merge(groups[0].Registers()))

	c.wipeNodes(founders[0].Address)
	strayAddress := c.interruptGroupAdd(addresses)
	for index, founder := range founders {
		if index > 0 && founder.Address != strayAddress {
			c.requireSuccess(delayed.sendJoin(t.Context(), founder.Address, requests[index], encoded))
		}
	}
	options := AddOptions{Addresses: addresses}
	c.requireError(getError(c.newClient().AddGroup(t.Context(), options)), "delete the data directory of "+strayAddress)
	c.requireSuccess(getError(c.newClient().Rebalance(t.Context(), MoveOptions{})))
	c.wipeNodes(strayAddress)
	c.requireSuccess(getError(c.newClient().AddGroup(t.Context(), options)))
	c.checkBalanced(2)
}
