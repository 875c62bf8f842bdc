package admin

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// addProbedGroup returns the ID and the nodes, by member index, of a new group that has no shard.
func (c *testCluster) addProbedGroup() (directory.GroupID, []wire.NodeStatus) {
	added := c.addEmptyGroup()
	members, err := c.newClient().fetchCandidates(c.t.Context(), getAddresses(added))
	c.requireSuccess(err)
	return added.Group, members
}

// The group has a quorum although its addresses were seen in another group, as after "group recover --empty-nodes".
func TestF43DelayedRepairRemovesNoOwner(t *testing.T) {
	c, groups := startTestCluster(t, 1)
	added, nodes := c.addProbedGroup()
	for index := range nodes {
		nodes[index].Group = groups[0].Group
	}
	rebalanceOnce := sync.OnceValue(func() error {
		return getError(c.newClient().Rebalance(t.Context(), MoveOptions{}))
	})
	var repairConnection atomic.Pointer[cluster.Client]
	network := filteredNetwork{c.network, func([]byte) bool {
		connection := repairConnection.Load()
		isActive := connection == nil || connection.Directory().GetGroupState(added) == directory.GroupActive
		return isActive || rebalanceOnce() == nil
	}}
	delayed := NewClient(Config{Runtime: platform.System{}, Network: network, Seeds: c.seeds, Timeout: testTimeout})
	defer delayed.Close()
	round, err := delayed.probeCluster(t.Context(), testTimeout)
	c.requireSuccess(err)
	repairConnection.Store(round.connection)
	c.requireSuccess(delayed.repairAbandonedGroups(t.Context(), round, nodes, false))

	current := round.connection.Directory()
	state, shards := current.GetGroupState(added), current.ListOwnedShards(added)
	if len(shards) == 0 || state == directory.GroupRemoved {
		t.Fatalf("group is %v and owns shards %v, expected an owner that is not removed", state, shards)
	}
	c.requireSuccess(getError(c.newClient().RemoveGroup(t.Context(), added, MoveOptions{})))
	c.stopNodes(current.GetGroup(added).Addresses()...)
	c.checkRecords()
}

// In about one run of ten, a background exchange stops the move anyway. Every repetition must pass.
func TestF43MoveStopsIfOnlyItsSourceKnowsOfTheDraining(t *testing.T) {
	for range 4 {
		t.Run("repetition", func(t *testing.T) { checkMoveToDrainingGroup(t, 0) })
	}
	t.Run("two members of the source are down", func(t *testing.T) { checkMoveToDrainingGroup(t, 2) })
}

func checkMoveToDrainingGroup(t *testing.T, stoppedCount int) {
	c, groups := startTestCluster(t, 1)
	added, _ := c.addProbedGroup()
	client := c.newClient()
	initial, err := client.connectToAllGroups(t.Context())
	c.requireSuccess(err)
	run := directory.Move{Source: groups[0].Group, Destination: added}
	_, err = client.newMover(initial, MoveOptions{}).addTarget(t.Context(), initial.Directory(), run)
	c.requireSuccess(err)
	registers := initial.Directory().Registers()
	// A new connection has no exchange in progress that could spread the state draining.
	connectWithTarget := func() *cluster.Client {
		connection, err := cluster.Connect(t.Context(), client.pool, c.seeds[:1])
		c.requireSuccess(err)
		c.requireSuccess(connection.MergeDirectory(registers))
		return connection
	}
	moveConnection, repairConnection := connectWithTarget(), connectWithTarget()
	draining := []directory.Register{directory.NewGroupRegister(added, directory.GroupDraining)}
	c.requireSuccess(repairConnection.MergeDirectory(draining))
	c.stopNodes(getAddresses(groups[0])[:stoppedCount]...)

	// The source learns the target from a third party, so that it never reports a placement mismatch to the move.
	for memberIndex, address := range getAddresses(groups[0]) {
		if memberIndex < stoppedCount {
			continue
		}
		endpoint := client.getEndpoint(address)
		endpoint.Target = getMemberTarget(repairConnection.Directory(), groups[0].Group, memberIndex)
		c.requireSuccess(getError(rpc.SyncDirectory(endpoint, repairConnection)))
	}
	m := client.newMover(moveConnection, MoveOptions{})
	if err := m.moveRun(t.Context(), moveConnection.Directory(), run); !errors.Is(err, cluster.ErrObsolete) {
		t.Fatalf("move to a draining group = %v, expected ErrObsolete", err)
	}
}

// The command has seen the group unused. It has since received shards, and lost the disks of three members.
func TestDelayedRepairErasesNoGroupThatHasLostData(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	added, _ := c.addProbedGroup()
	delayed := c.newClientWithTimeout(2 * time.Second)
	round, err := delayed.probeCluster(t.Context(), testTimeout)
	c.requireSuccess(err)
	c.requireSuccess(getError(c.newClient().Rebalance(t.Context(), MoveOptions{})))
	addresses := round.connection.Directory().GetGroup(added).Addresses()
	c.stopNodes(addresses[3:]...) // They invite no empty node meanwhile.
	c.wipeNodes(addresses[:3]...)
	c.startNodes(addresses[3:]...)
	members, err := delayed.fetchCandidates(t.Context(), addresses)
	c.requireSuccess(err)
	_ = delayed.repairAbandonedGroups(t.Context(), round, members, false)
	c.requireError(delayed.sendRebuildStep(t.Context(), members[4], wire.StepErase, nil), "expected removed")
	if node, err := delayed.fetchStatus(t.Context(), addresses[4]); err != nil || node.RecordCount == 0 {
		t.Errorf("status = %+v, %v, expected a node that has kept its records", node, err)
	}
}
