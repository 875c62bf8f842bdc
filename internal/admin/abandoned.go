package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// groupRepair is the action that AddGroup takes for a group that an earlier run has left in the directory.
type groupRepair int

const (
	repairNothing groupRepair = iota
	// repairByJoin keeps a group whose five founders are intact, although none has joined it.
	repairByJoin
	// repairByErasure removes a group that has fewer than 3 trusted disks, and empties its nodes for a new one.
	repairByErasure
	// repairByRemoval removes a group that has no quorum, because 3 of its nodes have joined other groups.
	repairByRemoval
)

// repairAbandonedGroups removes each group that an interrupted AddGroup has announced at the addresses of
// nodes, and that cannot form because nodes were wiped since (R20). It updates nodes to match.
//
// That loses no data. A move stores its target at a quorum of the shard's placement before it copies a record, so a
// group that no placement names after a sync with those quorums has never held a record that is needed.
// removeUnusedGroup excludes later moves.
func (c *Client) repairAbandonedGroups(
	ctx context.Context, s *probeRound, nodes []wire.NodeStatus, isDryRun bool,
) error {
	syncPlacements := func() error {
		if isDryRun {
			return nil
		}
		return c.syncGroups(ctx, s.connection, (*directory.Directory).ListPlacementGroups)
	}
	for _, id := range s.connection.Directory().ListLiveGroups() {
		if repair, _ := chooseRepair(s.connection.Directory(), id, nodes); repair == repairNothing {
			continue
		}
		if err := syncPlacements(); err != nil {
			return err
		}
		repair, members := chooseRepair(s.connection.Directory(), id, nodes)
		if repair == repairByJoin {
			markJoined(nodes, s.connection.Directory(), deriveManifest(members))
		}
		if repair <= repairByJoin || isDryRun { // Any later request can send the directory of the connection to a node.
			continue
		}
		if err := removeUnusedGroup(s.connection, id, syncPlacements); err != nil {
			return err
		}
		if s.connection.Directory().GetGroupState(id) != directory.GroupRemoved {
			continue
		}
		for _, member := range members {
			if !isInitialized(member) {
				continue
			}
			erased, err := c.eraseNode(ctx, s.connection, member)
			if err != nil {
				return fmt.Errorf("empty %s, a member of the abandoned group %v: %w", member.Address, id, err)
			}
			nodes[findNodeIndex(nodes, member.Address)] = erased
		}
	}
	sortByNodeID(nodes)
	return nil
}

// eraseNode empties the data directory of a member of a removed group, and returns its new status.
func (c *Client) eraseNode(
	ctx context.Context, connection *cluster.Client, node wire.NodeStatus,
) (wire.NodeStatus, error) {
	if err := c.syncNode(ctx, connection, node); err != nil {
		return node, err
	}
	if err := c.sendRebuildStep(ctx, node, wire.StepErase, nil); err != nil {
		return node, err
	}
	return c.waitForStatus(ctx, node, func(current wire.NodeStatus) bool { return current.NodeID != node.NodeID })
}

// previewRemovals returns current with the removals that a dry run of repairAbandonedGroups has omitted, and updates
// nodes to match.
func previewRemovals(current *directory.Directory, nodes []wire.NodeStatus) *directory.Directory {
	for _, id := range current.ListLiveGroups() {
		repair, members := chooseRepair(current, id, nodes)
		if repair <= repairByJoin {
			continue
		}
		current = current.Merge([]directory.Register{directory.NewGroupRegister(id, directory.GroupRemoved)})
		for _, member := range members {
			node := &nodes[findNodeIndex(nodes, member.Address)]
			node.Target, node.HasData = wire.Target{}, false
		}
	}
	return current
}

// removeIncompleteGroups removes each of groups that some founders have joined, while a concurrent command has given
// another founder to a different group. The returned error names those groups.
func (c *Client) removeIncompleteGroups(
	ctx context.Context, connection *cluster.Client, groups []directory.GroupManifest,
) (report error) {
	for _, group := range groups {
		var joinedAddresses []string
		hasLostFounder := false
		for _, founder := range group.Founders {
			switch node := runProbe(founder.Address, c.getEndpoint(founder.Address)).node; {
			case node.Group == group.ID() && node.Cluster == connection.Directory().Manifest.ClusterID:
				joinedAddresses = append(joinedAddresses, founder.Address)
			case isInitialized(node):
				hasLostFounder = true
			}
		}
		if !hasLostFounder || len(joinedAddresses) == 0 ||
			slices.Contains(connection.Directory().ListPlacementGroups(), group.ID()) {
			continue
		}
		err := connection.MergeDirectory(group.Registers())
		if err == nil {
			err = removeUnusedGroup(connection, group.ID(),
				func() error { return c.syncGroups(ctx, connection, (*directory.Directory).ListPlacementGroups) })
		}
		if err != nil {
			return errors.Join(report, fmt.Errorf("remove the incomplete group %v: %w", group.ID(), err))
		}
		_ = connection.SyncQuorum(ctx, group.ID(), c.getCallTimeout()) // Its members then stop inviting empty nodes.
		report = errors.Join(report, fmt.Errorf("the incomplete group %v is %v; once status no longer lists it, "+
			"delete the data directories of %v to reuse them",
			group.ID(), connection.Directory().GetGroupState(group.ID()), joinedAddresses))
	}
	return report
}

// removeUnusedGroup is R12 for a group without a quorum, whose state draining it stores at the groups of all
// placements. Each concurrent move to the group has either left its target at one of them, or finds that state there
// and stops. In the first case the group stays draining.
func removeUnusedGroup(connection *cluster.Client, id directory.GroupID, syncPlacements func() error) error {
	storeState := func(state directory.GroupState) error {
		if err := connection.MergeDirectory([]directory.Register{directory.NewGroupRegister(id, state)}); err != nil {
			return err
		}
		return syncPlacements()
	}
	err := storeState(directory.GroupDraining)
	if err != nil || slices.Contains(connection.Directory().ListPlacementGroups(), id) {
		return err
	}
	return storeState(directory.GroupRemoved)
}

// chooseRepair returns the action for the group with id. For repairByJoin and repairByErasure, it also returns its
// nodes by member index.
func chooseRepair(
	current *directory.Directory, id directory.GroupID, nodes []wire.NodeStatus,
) (groupRepair, []wire.NodeStatus) {
	var members []wire.NodeStatus
	var foreignCount int
	for memberIndex, address := range current.GetGroup(id).Addresses() {
		index := findNodeIndex(nodes, address)
		if index < 0 {
			return repairNothing, nil
		}
		node := nodes[index]
		if node.Target == getMemberTarget(current, id, memberIndex) || (!isInitialized(node) && !node.HasData) {
			members = append(members, node)
		} else if node.Cluster == current.Manifest.ClusterID && node.Group != id {
			foreignCount++
		}
	}
	switch {
	case slices.Contains(current.ListPlacementGroups(), id):
	case foreignCount >= quorum.Size:
		return repairByRemoval, nil
	case len(members) < quorum.MemberCount:
	case !slices.ContainsFunc(members, isInitialized) && deriveManifest(members).ID() == id:
		return repairByJoin, members
	case !canFormQuorum(findGroupManifest(current, id, members), members):
		return repairByErasure, members
	}
	return repairNothing, nil
}

// canFormQuorum reports whether 3 of members have trusted disks, or will have when they join as founders.
func canFormQuorum(manifest directory.GroupManifest, members []wire.NodeStatus) bool {
	var trustedCount int
	for memberIndex, node := range members {
		if node.IsTrusted || (!isInitialized(node) && node.NodeID == manifest.Founders[memberIndex].ID) {
			trustedCount++
		}
	}
	return trustedCount >= quorum.Size
}

// deriveManifest returns the group whose founders are members.
func deriveManifest(members []wire.NodeStatus) (group directory.GroupManifest) {
	for memberIndex, node := range members {
		group.Founders[memberIndex] = directory.Founder{ID: node.NodeID, Member: node.Member}
	}
	return group
}

// markJoined changes the status of the members of group among nodes to that after their join.
func markJoined(nodes []wire.NodeStatus, current *directory.Directory, group directory.GroupManifest) {
	for memberIndex, address := range current.GetGroup(group.ID()).Addresses() {
		node := &nodes[findNodeIndex(nodes, address)]
		node.Target, node.GroupManifest, node.IsTrusted = getMemberTarget(current, group.ID(), memberIndex), group, true
	}
}

func findNodeIndex(nodes []wire.NodeStatus, address string) int {
	return slices.IndexFunc(nodes, func(node wire.NodeStatus) bool { return node.Address == address })
}
