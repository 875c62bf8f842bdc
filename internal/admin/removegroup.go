package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

// RemoveGroup moves every shard away from group, and returns when its nodes can be shut down (R12).
func (c *Client) RemoveGroup(ctx context.Context, group directory.GroupID, options MoveOptions) (MoveResult, error) {
	connection, err := c.connectToAllGroups(ctx)
	if err != nil {
		return MoveResult{}, err
	}
	if connection.Directory().GetGroupState(group) == directory.GroupUnknown {
		return MoveResult{}, newUnknownGroupError(group)
	}
	return c.newMover(connection, options).removeGroups(ctx, []directory.GroupID{group})
}

// RemoveResult describes the groups that RemoveHost removed, and its moves.
type RemoveResult struct {
	Groups []GroupMembers `json:"groups,omitempty"`
	MoveResult
}

// RemoveHost is RemoveGroup for every group that has a member on host.
func (c *Client) RemoveHost(ctx context.Context, host Host, options MoveOptions) (result RemoveResult, err error) {
	connection, err := c.connectToAllGroups(ctx)
	if err != nil {
		return result, err
	}
	// The removed groups are included, so that a repetition succeeds.
	current := connection.Directory()
	members, err := host.selectMembers(listMembers(current, current.ListGroups(directory.GroupRemoved)...))
	if err != nil {
		return result, err
	}
	groups := getGroupIDs(members)
	result.Groups = describeMembers(current, groups)
	result.MoveResult, err = c.newMover(connection, options).removeGroups(ctx, groups)
	return result, err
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
	if err != nil || m.DryRun {
		return preview, err
	}
	for _, r := range removals {
		if err := r.startDraining(ctx, preview.Moves); err != nil {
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
// every move that can still make the group an owner. Draining is irreversible, so the destinations are checked first.
func (r removal) startDraining(ctx context.Context, moves []directory.Move) error {
	var destinations []directory.GroupID
	for _, move := range moves {
		if r.connection.Directory().GetGroupState(r.group) == directory.GroupActive &&
			!slices.Contains(destinations, move.Destination) {
			destinations = append(destinations, move.Destination)
		}
	}
	err := r.runConcurrently(len(destinations), func(index int) error { return r.checkSpace(ctx, destinations[index]) })
	if err != nil && !errors.Is(err, cluster.ErrObsolete) {
		return err
	}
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
