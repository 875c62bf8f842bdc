package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// RemoveGroup moves every shard away from group, and returns when its nodes can be shut down (R12).
func (c *Client) RemoveGroup(ctx context.Context, group directory.GroupID, options MoveOptions) (MoveResult, error) {
	result, err := c.removeSelection(ctx, options, func(current *directory.Directory) ([]directory.GroupID, error) {
		if current.GetGroupState(group) == directory.GroupUnknown {
			return nil, newUnknownGroupError(group)
		}
		return []directory.GroupID{group}, nil
	})
	return result.MoveResult, err
}

// RemoveResult describes the groups that RemoveHost removed, and its moves.
type RemoveResult struct {
	Groups []GroupMembers `json:"groups,omitempty"`
	MoveResult
}

// RemoveHost is RemoveGroup for every group that has a member on host.
func (c *Client) RemoveHost(ctx context.Context, host Host, options MoveOptions) (RemoveResult, error) {
	return c.removeSelection(ctx, options, func(current *directory.Directory) ([]directory.GroupID, error) {
		members, err := host.selectMembers(listMembers(current))
		if err != nil { // A repetition succeeds.
			members, err = host.selectMembers(listMembers(current, listStoppableGroups(current)...))
		}
		return getGroupIDs(members), cmp.Or(err, host.checkUnambiguous(members))
	})
}

// listStoppableGroups returns the removed groups of which no address belongs to a member of a live group.
func listStoppableGroups(current *directory.Directory) []directory.GroupID {
	liveAddresses := getMemberAddresses(listMembers(current))
	return slices.DeleteFunc(slices.Clone(current.ListGroups(directory.GroupRemoved)), func(id directory.GroupID) bool {
		return slices.ContainsFunc(current.GetGroup(id).Addresses(), func(address string) bool {
			return slices.Contains(liveAddresses, address)
		})
	})
}

type groupSelector func(*directory.Directory) ([]directory.GroupID, error)

func (c *Client) removeSelection(
	ctx context.Context, options MoveOptions, selectGroups groupSelector,
) (result RemoveResult, err error) {
	connection, err := c.connectToAllGroups(ctx)
	if connection != nil && errors.Is(err, register.ErrUnavailable) && !options.DryRun &&
		c.removeStoppedGroups(ctx, connection, selectGroups) {
		err = c.syncAllGroups(ctx, connection)
	}
	if err != nil {
		return result, err
	}
	current := connection.Directory()
	groups, err := selectGroups(current)
	if err != nil {
		return result, err
	}
	result.Groups = describeMembers(current, groups)
	result.MoveResult, err = c.newMover(connection, options).removeGroups(ctx, groups)
	return result, err
}

// removeStoppedGroups removes the selected groups that hold no shard, without a quorum of them. An interrupted removal
// may have stored the state removed only at their own members, which a supervisor then keeps stopped.
func (c *Client) removeStoppedGroups(
	ctx context.Context, connection *cluster.Client, selectGroups groupSelector,
) (hasRemoved bool) {
	syncPlacements := func() error { return c.syncGroups(ctx, connection, (*directory.Directory).ListPlacementGroups) }
	groups, _ := selectGroups(connection.Directory()) // The caller reports the missing quorum instead.
	for _, id := range groups {
		isUnused := func() bool { return !slices.Contains(connection.Directory().ListPlacementGroups(), id) }
		if isUnused() && syncPlacements() == nil && isUnused() {
			hasRemoved = removeUnusedGroup(connection, id, syncPlacements) == nil
		}
	}
	return hasRemoved
}

// removeGroups makes all of groups draining before the first move, so that no shard moves from one of them to another.
func (m *mover) removeGroups(ctx context.Context, groups []directory.GroupID) (MoveResult, error) {
	var removals []removal
	drained := m.connection.Directory()
	for _, group := range groups {
		r := removal{mover: m, group: group}
		removals, drained = append(removals, r), drained.Merge(r.newStateRegister(directory.GroupDraining))
	}
	plan := m.newRemovalPlan(ctx, groups)
	preview, err := previewPlan(drained, plan)
	if errors.Is(err, errNoActiveGroup) {
		err = fmt.Errorf("group %v cannot be removed: no other group is active; add one first", groups[0])
	}
	if err != nil {
		return preview, err
	}
	isActive := func(group directory.GroupID) bool {
		return m.connection.Directory().GetGroupState(group) == directory.GroupActive
	}
	if slices.ContainsFunc(groups, isActive) { // Draining is irreversible, so the destinations are checked first.
		if err := m.checkPlanSpace(ctx, preview.Moves); err != nil && !errors.Is(err, cluster.ErrObsolete) {
			return m.result, fmt.Errorf("check the destinations before draining: %w", err)
		}
	}
	if m.DryRun {
		return preview, nil
	}
	for _, r := range removals {
		if err := r.startDraining(ctx); err != nil {
			return m.result, err
		}
	}
	err = m.executePlan(ctx, plan)
	for index := 0; index < len(removals) && err == nil; index++ {
		err = removals[index].markRemoved(ctx)
	}
	return m.result, err
}

type removal struct {
	*mover
	group directory.GroupID
}

func (r removal) newStateRegister(state directory.GroupState) []directory.Register {
	return []directory.Register{directory.NewGroupRegister(r.group, state)}
}

func (m *mover) newRemovalPlan(ctx context.Context, groups []directory.GroupID) planner {
	plan := m.newWeightedPlan(ctx, func(p *directory.WeightedPlanner, current *directory.Directory) []directory.Move {
		return p.PlanRemoval(current, groups...)
	})
	return func(current *directory.Directory) ([]directory.Move, error) {
		isLive := func(group directory.GroupID) bool { return current.GetGroupState(group) != directory.GroupRemoved }
		if !slices.ContainsFunc(groups, isLive) {
			return nil, nil
		}
		return plan(current)
	}
}

// startDraining makes a quorum of the group refuse moves, and merges its directory. The cache then holds the target of
// every move that can still make the group the owner of a further shard.
func (r removal) startDraining(ctx context.Context) error {
	return r.storeRegisters(ctx, r.newStateRegister(directory.GroupDraining), r.group)
}

// markRemoved deactivates, at every other group, each target that a delayed move may still add for the group.
func (r removal) markRemoved(ctx context.Context) error {
	wasRemoved := r.connection.Directory().GetGroupState(r.group) == directory.GroupRemoved
	if err := r.connection.MergeDirectory(r.newStateRegister(directory.GroupRemoved)); err != nil {
		return err
	}
	if !wasRemoved {
		// Its members then stop inviting empty nodes. A concurrent removal may have finished and shut them down.
		_ = r.connection.SyncQuorum(ctx, r.group, r.getCallTimeout())
	}
	return r.syncAllGroups(ctx, r.connection)
}
