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
	r := removal{mover: c.newMover(connection, options), group: group}
	preview, err := previewPlan(connection.Directory().Merge(r.newStateRegister(directory.GroupDraining)), r.planMoves)
	if errors.Is(err, errNoActiveGroup) {
		err = fmt.Errorf("group %v cannot be removed: no other group is active; add one first", group)
	}
	if err != nil || options.DryRun {
		return preview, err
	}
	if err = r.startDraining(ctx, preview.Moves); err == nil {
		err = r.executePlan(ctx, r.planMoves)
	}
	if err == nil {
		err = r.markRemoved(ctx)
	}
	return r.result, err
}

type removal struct {
	*mover
	group directory.GroupID
}

func (r removal) newStateRegister(state directory.GroupState) []directory.Register {
	return []directory.Register{directory.NewGroupRegister(r.group, state)}
}

func (r removal) planMoves(current *directory.Directory) ([]directory.Move, error) {
	switch {
	case current.GetGroupState(r.group) == directory.GroupRemoved:
		return nil, nil
	case len(current.ListGroups(directory.GroupActive)) == 0:
		return nil, errNoActiveGroup
	}
	return current.PlanRemoval(r.group), nil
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
