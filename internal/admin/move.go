package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// mover performs the moves of one procedure, one at a time.
type mover struct {
	*Client
	MoveOptions
	connection *cluster.Client
	result     MoveResult
	// lastRunBytes is the size of the records that the previous run of shards copied.
	lastRunBytes int64
	// pacer applies unless there is a rate limit, or the last chunk has set isClusterIdle.
	pacer         transfer.Pacer
	isClusterIdle atomic.Bool
	// lastChunkDuration is set under a rate limit, with which one task copies.
	lastChunkDuration time.Duration
}

// moveRun moves shards that have one placement (R11). It returns cluster.ErrObsolete if another command changes that
// placement or drains the destination. If the destination is too small, it returns register.ErrNoSpace after the owner
// has taken the shards back.
func (m *mover) moveRun(ctx context.Context, snapshot *directory.Directory, run directory.Move) error {
	placement, err := m.attemptMove(ctx, snapshot, run)
	if !errors.Is(err, register.ErrNoSpace) || len(placement.Targets) == 0 {
		return err
	}
	if run.Destination == placement.Owner.Group {
		// A plan continues after register.ErrNoSpace, and would repeat this step.
		return fmt.Errorf("the owner cannot take the shards back: %s", err.Error())
	}
	// While a full group is a target, the shards accept no new names, and the write-backs of reads can fail.
	current := m.connection.Directory()
	if !hasAssignments(current, run, placement) {
		return cluster.ErrObsolete
	}
	run.Destination = placement.Owner.Group
	return cmp.Or(m.moveRun(ctx, current, run), err)
}

// attemptMove performs the steps of R11. It returns the placement that the shards had when it ended or set the owner.
func (m *mover) attemptMove(
	ctx context.Context, snapshot *directory.Directory, run directory.Move,
) (*directory.Placement, error) {
	placement := snapshot.GetPlacement(run.FirstShard)
	owner := placement.Owner.Group
	usesReserve := owner == run.Destination || snapshot.GetGroupState(owner) != directory.GroupActive
	if !placement.Contains(run.Destination) {
		// A target takes part in every operation on its shards (R10), so it must be able to before it is added.
		if err := m.checkStepSpace(ctx, run, usesReserve); err != nil {
			return placement, err
		}
	}
	placement, err := m.addTarget(ctx, snapshot, run)
	if err != nil {
		return placement, err
	}
	return placement, m.finishMove(ctx, placement, run, usesReserve)
}

func hasPlacement(current *directory.Directory, run directory.Move, placement *directory.Placement) bool {
	return current.HasFingerprint(current.GetHashRange(run.FirstShard, run.LastShard), placement.Fingerprint)
}

// hasAssignments is hasPlacement without the thresholds, which a reclamation cycle may raise during a copy.
func hasAssignments(current *directory.Directory, run directory.Move, placement *directory.Placement) bool {
	for shard := run.FirstShard; shard <= run.LastShard; shard++ {
		if current.GetPlacement(shard).AssignmentFingerprint != placement.AssignmentFingerprint {
			return false
		}
	}
	return true
}

// addTarget makes run.Destination the highest target, unless it is already, and returns the resulting placement.
func (m *mover) addTarget(
	ctx context.Context, snapshot *directory.Directory, run directory.Move,
) (*directory.Placement, error) {
	placement := snapshot.GetPlacement(run.FirstShard)
	if placement.GetFinalAssignment().Group == run.Destination {
		return placement, nil
	}
	var counter uint64
	for shard := run.FirstShard; shard <= run.LastShard; shard++ {
		counter = max(counter, snapshot.GetPlacement(shard).HighestTag.Counter+1)
	}
	target := placement.NewMoveTarget(counter, run.Destination)
	registers := newShardRegisters(run, directory.NewTargetRegister, target)
	return snapshot.Merge(registers).GetPlacement(run.FirstShard), m.storeRegisters(ctx, registers, run.Destination)
}

// finishMove copies the records to the highest target of placement, and then makes that the owner.
func (m *mover) finishMove(
	ctx context.Context, placement *directory.Placement, run directory.Move, usesReserve bool,
) error {
	owner := placement.GetFinalAssignment()
	isOwner := func(group directory.GroupID) bool { return group == owner.Group }
	sources := slices.DeleteFunc(slices.Clone(placement.Groups), isOwner)
	// If the destination had no quorum when its removal began, only the sources know that it is draining (R12).
	if err := m.syncGroups(ctx, sources); err != nil {
		return err
	}
	if !m.connection.Directory().CanReceive(owner.Group, run.FirstShard) {
		return cluster.ErrObsolete
	}
	if err := m.copyRecords(ctx, placement, run, usesReserve); err != nil {
		return err
	}
	ownerRegisters := newShardRegisters(run, directory.NewOwnerRegister, owner)
	if err := m.storeRegisters(ctx, ownerRegisters, owner.Group); err != nil {
		return err
	}
	return m.syncGroups(ctx, sources) // They drop the records when they learn the new owner.
}

func (m *mover) syncGroups(ctx context.Context, groups []directory.GroupID) error {
	return m.runConcurrently(len(groups), func(index int) error {
		return m.syncGroup(ctx, m.connection, groups[index])
	})
}

func newShardRegisters(
	run directory.Move, newRegister func(int, directory.Assignment) directory.Register, assignment directory.Assignment,
) (registers []directory.Register) {
	for shard := run.FirstShard; shard <= run.LastShard; shard++ {
		registers = append(registers, newRegister(shard, assignment))
	}
	return registers
}

func (m *mover) storeRegisters(ctx context.Context, registers []directory.Register, group directory.GroupID) error {
	if err := m.connection.MergeDirectory(registers); err != nil {
		return err
	}
	return m.syncGroup(ctx, m.connection, group)
}

// sleepUntil returns at resumeTime, or when ctx ends.
func (c *Client) sleepUntil(ctx context.Context, resumeTime time.Duration) {
	for runtime := c.config.Runtime; ctx.Err() == nil && runtime.Now() < resumeTime; {
		platform.Sleep(runtime, min(resumeTime-runtime.Now(), cancellationInterval))
	}
}
