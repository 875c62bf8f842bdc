package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// AddOptions are the parameters of AddGroup.
type AddOptions struct {
	Addresses       []string
	AllowColocation bool
	// SkipRebalance leaves the new groups without shards.
	SkipRebalance bool
	MoveOptions
}

// AddResult describes the groups that AddGroup formed or found, and its moves.
type AddResult struct {
	Groups []GroupMembers `json:"groups"`
	MoveResult
}

// AddGroup forms one group per 5 nodes (R20), and then rebalances.
func (c *Client) AddGroup(ctx context.Context, options AddOptions) (result AddResult, err error) {
	nodes, err := c.fetchFounders(ctx, options.Addresses)
	if errors.Is(err, register.ErrUnavailable) {
		if connection, connectErr := cluster.Connect(ctx, c.pool, c.config.Seeds); connectErr == nil {
			err = errors.Join(err, describeGroupsInUse(connection.Directory(), options.Addresses, nil))
		}
	}
	if err != nil {
		return result, err
	}
	// Probing needs no quorum. Another interrupted addition may have left a group that has none yet.
	s, err := c.probeCluster(ctx, c.getCallTimeout())
	if err != nil {
		return result, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, describeGroupsInUse(s.connection.Directory(), options.Addresses, nodes))
		}
	}()
	if err := checkExpirySupport(s.connection.Directory(), nodes); err != nil {
		return result, err
	}
	if err := c.repairAbandonedGroups(ctx, s, nodes, options.DryRun); err != nil {
		return result, err
	}
	current := s.connection.Directory()
	if options.DryRun {
		current = previewRemovals(current, nodes)
	}
	changedGroups, founders := separateChangedGroups(current, nodes)
	groups, err := chooseGroups(current, founders, options.AllowColocation)
	if err != nil {
		return result, err
	}
	var registers []directory.Register
	for _, group := range groups {
		registers = append(registers, group.Registers()...)
	}
	extended, m := current.Merge(registers), c.newMover(s.connection, options.MoveOptions)
	plan := m.newWeightedPlan(ctx, (*directory.WeightedPlanner).PlanBalance)
	if err := checkExtension(extended, groups); err != nil {
		return result, err
	}
	if options.SkipRebalance {
		plan = func(*directory.Directory) ([]directory.Move, error) { return nil, nil }
	}
	result.Groups = append(describeMembers(extended, changedGroups), listFounders(groups)...)
	if options.DryRun {
		result.MoveResult, err = previewPlan(extended, plan)
		return result, err
	}
	if len(founders) > 0 {
		if err := c.awaitFinishedRebuild(ctx, s.connection); err != nil {
			return result, err
		}
		requests, _ := prepareJoins(founders, groups, s.getSecret())
		if err := c.joinFounders(ctx, founders, requests, extended); errors.Is(err, wire.StatusRefused) {
			return result, errors.Join(err, c.removeIncompleteGroups(ctx, s.connection, groups))
		} else if err != nil {
			return result, err
		}
	}
	if err := s.connection.MergeDirectory(registers); err != nil {
		return result, err
	}
	if err := c.syncAllGroups(ctx, s.connection); err != nil {
		return result, err
	}
	err = m.executePlan(ctx, plan)
	return AddResult{Groups: result.Groups, MoveResult: m.result}, err
}

// awaitFinishedRebuild fails if the cluster is a successor that does not serve yet (R19). The next run of group recover
// may miss the few nodes that have adopted it, and form another. A group in the abandoned one would serve all the same,
// and the clients that follow it would never reach a shard again. No run can miss a successor with a serving quorum.
func (c *Client) awaitFinishedRebuild(ctx context.Context, connection *cluster.Client) error {
	current := connection.Directory()
	if len(current.Manifest.Ancestry.Predecessors) == 0 {
		return nil
	}
	return c.syncGroup(ctx, connection, current.GetPlacement(0).Owner.Group)
}

// describeGroupsInUse returns an error that names each group with shards that has a member among addresses or
// nodes, or nil. It keeps the operator from starting a failed AddGroup again with empty disks.
func describeGroupsInUse(current *directory.Directory, addresses []string, nodes []wire.NodeStatus) error {
	var warnings []error
	isAdded := func(address string) bool {
		return slices.Contains(addresses, address) || findNodeIndex(nodes, address) >= 0
	}
	for _, id := range current.ListPlacementGroups() {
		if members := current.GetGroup(id).Addresses(); slices.ContainsFunc(members, isAdded) {
			warnings = append(warnings, fmt.Errorf("group %v already holds shards; do not delete the data directories "+
				"of %v before group remove has finished (if 3 are lost, see group recover)", id, members))
		}
	}
	return errors.Join(warnings...)
}

// separateChangedGroups returns the active groups that consist of nodes and no longer have their founders' addresses,
// and the remaining nodes.
func separateChangedGroups(
	current *directory.Directory, nodes []wire.NodeStatus,
) (groups []directory.GroupID, founders []wire.NodeStatus) {
	founders = slices.Clone(nodes)
	for _, id := range current.ListGroups(directory.GroupActive) {
		isComplete, isChanged := true, false
		for memberIndex, address := range current.GetGroup(id).Addresses() {
			index := findNodeIndex(nodes, address)
			isComplete = isComplete && index >= 0 && nodes[index].Target == getMemberTarget(current, id, memberIndex)
			isChanged = isChanged || (isComplete && nodes[index].GroupManifest.Founders[memberIndex].Address != address)
		}
		if isComplete && isChanged {
			groups = append(groups, id)
			founders = slices.DeleteFunc(founders, func(node wire.NodeStatus) bool {
				return slices.Contains(current.GetGroup(id).Addresses(), node.Address)
			})
		}
	}
	return groups, founders
}

// chooseGroups returns groups whose founders have exactly the addresses of nodes. It keeps each group that one of
// nodes has joined.
func chooseGroups(
	current *directory.Directory, nodes []wire.NodeStatus, allowColocation bool,
) ([]directory.GroupManifest, error) {
	for _, node := range nodes {
		if node.Cluster == current.Manifest.ClusterID && current.GetGroupState(node.Group) == directory.GroupRemoved {
			return nil, fmt.Errorf("group %v is removed and cannot become active again; "+
				"delete the data directory of %s to reuse that node",
				node.Group, node.Address)
		}
	}
	var existing []directory.GroupManifest
	remaining := slices.Clone(nodes)
	for _, node := range nodes {
		if !isInitialized(node) {
			continue
		}
		if node.Cluster != current.Manifest.ClusterID ||
			node.GroupManifest.Founders[node.MemberIndex].Address != node.Address {
			return nil, newNotEmptyError(node)
		}
		if slices.ContainsFunc(existing, func(group directory.GroupManifest) bool { return group.ID() == node.Group }) {
			continue
		}
		existing = append(existing, node.GroupManifest)
		remaining = slices.DeleteFunc(remaining, func(other wire.NodeStatus) bool {
			return slices.ContainsFunc(node.GroupManifest.Founders[:], func(founder directory.Founder) bool {
				return founder.Address == other.Address
			})
		})
		if len(nodes)-len(remaining) != len(existing)*quorum.MemberCount {
			return nil, fmt.Errorf("%w, which was formed from other addresses", newNotEmptyError(node))
		}
	}
	// A concurrent run with the same nodes may be joining them to the groups that it derived from all of them.
	derived, err := formGroups(nodes, allowColocation)
	isNotDerived := func(group directory.GroupManifest) bool { return !slices.Contains(derived, group) }
	if !slices.ContainsFunc(existing, isNotDerived) {
		return derived, err
	}
	derived, err = formGroups(remaining, allowColocation)
	return append(existing, derived...), err
}

// checkExtension validates the directory that results from adding groups.
func checkExtension(extended *directory.Directory, groups []directory.GroupManifest) error {
	addedByAddress := make(map[string]directory.GroupID)
	for _, group := range listFounders(groups) {
		if state := extended.GetGroupState(group.Group); state != directory.GroupActive {
			return fmt.Errorf("group %v is %v and cannot become active again; "+
				"after group remove, delete the data directories of its nodes to reuse them",
				group.Group, state)
		}
		for _, member := range group.Members {
			addedByAddress[member.Address] = group.Group
		}
	}
	for _, id := range extended.ListLiveGroups() {
		for _, address := range extended.GetGroup(id).Addresses() {
			if added, isAdded := addedByAddress[address]; isAdded && added != id {
				return newAddressInUseError(address, id)
			}
		}
	}
	if groupCount := len(extended.ListGroups(directory.GroupActive)); groupCount > extended.Manifest.ShardCount {
		return fmt.Errorf("the cluster would have %d groups, and the limit is its shard count, %d",
			groupCount, extended.Manifest.ShardCount)
	}
	return nil
}

func newAddressInUseError(address string, group directory.GroupID) error {
	return fmt.Errorf("%s is already the address of a member of group %v", address, group)
}

// checkExpirySupport refuses nodes that could not receive the shards of a cluster that has used a TTL (R33).
func checkExpirySupport(current *directory.Directory, nodes []wire.NodeStatus) error {
	for _, node := range nodes {
		if !node.SupportsExpiry && current.IsExpiryEnabled() {
			return fmt.Errorf("%w, and %s runs %s; the cluster has used one", cluster.ErrExpiryUnsupported,
				node.Address, node.Version)
		}
	}
	return nil
}
