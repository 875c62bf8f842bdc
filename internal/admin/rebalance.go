package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// One step moves at most 1/minStepsPerCluster of all shards, because operations on them visit two groups (R10).
	minStepsPerCluster = 64
	// One step moves at most 1/minStepsPerGroup of an average group's shards, so it fits in the destination's reserve.
	minStepsPerGroup = 16
	// stepDelay lets clients merge the directory change that ends one step before the next step changes it again.
	stepDelay = 10 * time.Millisecond
)

var errNoActiveGroup = errors.New(
	"every group is draining, so none can receive shards; add a group and repeat the command")

// MoveOptions are the parameters of every procedure that moves shards.
type MoveOptions struct {
	// BytesPerSecond limits the rate at which records are copied. With zero, a transfer.Pacer limits it while the
	// members have clients.
	BytesPerSecond int64
	// ChunkBytes, if not zero, overrides the size of the records that one request reads.
	ChunkBytes int
	// WeighsLoad evens out the operations per second of the groups, and not their bytes.
	WeighsLoad bool
	// DryRun returns the planned moves and changes nothing.
	DryRun bool
	// OnProgress, if set, is called before each step and after the last.
	OnProgress func(movedShardCount, totalShardCount int)
}

// getChunkBytes keeps a chunk within about one second of the rate limit.
func (o *MoveOptions) getChunkBytes() int {
	return cmp.Or(o.ChunkBytes, int(min(o.BytesPerSecond, defaultChunkBytes)), defaultChunkBytes)
}

// MoveResult describes the moves that a procedure finished, or planned in a dry run.
type MoveResult struct {
	Moves       []directory.Move `json:"moves"`
	ShardCount  int              `json:"moved_shard_count"`
	RecordCount int64            `json:"copied_record_count"`
	ByteCount   int64            `json:"copied_bytes"`
}

// planner returns the moves that a procedure still needs under current. Their destinations are active.
type planner func(current *directory.Directory) ([]directory.Move, error)

// Rebalance finishes every move and evens out the weights of the active groups.
func (c *Client) Rebalance(ctx context.Context, options MoveOptions) (MoveResult, error) {
	connection, err := c.connectToAllGroups(ctx)
	if err != nil {
		return MoveResult{}, err
	}
	m := c.newMover(connection, options)
	return m.runPlan(ctx, m.newWeightedPlan(ctx, (*directory.WeightedPlanner).PlanBalance))
}

// newWeightedPlan returns a planner that calls planMoves. It measures the weights in its first call.
func (m *mover) newWeightedPlan(
	ctx context.Context, planMoves func(*directory.WeightedPlanner, *directory.Directory) []directory.Move,
) planner {
	var weighted *directory.WeightedPlanner
	return func(current *directory.Directory) (_ []directory.Move, err error) {
		if len(current.ListGroups(directory.GroupActive)) == 0 {
			return nil, errNoActiveGroup
		}
		if weighted == nil {
			weighted, err = m.newWeightedPlanner(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("measure the shards: %w", err)
		}
		return planMoves(weighted, current), nil
	}
}

// MoveShards makes destination the owner of the shards from firstShard to lastShard inclusive. It supersedes their
// unfinished moves to other groups.
func (c *Client) MoveShards(
	ctx context.Context, firstShard, lastShard int, destination directory.GroupID, options MoveOptions,
) (MoveResult, error) {
	connection, err := c.connectToAllGroups(ctx)
	if err != nil {
		return MoveResult{}, err
	}
	m := c.newMover(connection, options)
	// A shard that has arrived is not moved again, or two calls with different destinations would never end.
	lastPendingShard := lastShard
	return m.runPlan(ctx, func(current *directory.Directory) (moves []directory.Move, _ error) {
		shardCount := current.Manifest.ShardCount
		if firstShard < 0 || firstShard > lastShard || lastShard >= shardCount {
			return nil, fmt.Errorf("%w: shards are %d to %d, expected a range within 0 to %d",
				register.ErrInvalidArgument, firstShard, lastShard, shardCount-1)
		}
		if state := current.GetGroupState(destination); state != directory.GroupActive {
			return nil, fmt.Errorf("destination group %v is %v, expected active", destination, state)
		}
		for shard := lastPendingShard; shard >= firstShard; shard-- {
			placement := current.GetPlacement(shard)
			if placement.Owner.Group != destination || len(placement.Targets) > 0 {
				moves = directory.AppendMove(moves, directory.Move{
					FirstShard: shard, LastShard: shard, Source: placement.Owner.Group, Destination: destination,
				})
			} else if shard == lastPendingShard {
				lastPendingShard--
			}
		}
		return moves, nil
	})
}

func (m *mover) runPlan(ctx context.Context, plan planner) (MoveResult, error) {
	if m.DryRun {
		return previewPlan(m.connection.Directory(), plan)
	}
	err := m.executePlan(ctx, plan)
	return m.result, err
}

func (c *Client) newMover(connection *cluster.Client, options MoveOptions) *mover {
	return &mover{
		Client: c, MoveOptions: options, connection: connection, result: MoveResult{Moves: []directory.Move{}},
	}
}

func previewPlan(current *directory.Directory, plan planner) (MoveResult, error) {
	moves, err := plan(current)
	return MoveResult{Moves: append([]directory.Move{}, moves...), ShardCount: countShards(moves)}, err
}

func countShards(moves []directory.Move) (shardCount int) {
	for _, move := range moves {
		shardCount += move.ShardCount()
	}
	return shardCount
}

// executePlan performs one step and plans again, until the plan is empty under a directory that it has just exchanged
// with every group. It starts no further move to a full group, and returns register.ErrNoSpace if only those remain.
//
// Before it succeeds, it has thus stored a directory with an empty plan at every group, on which R12 depends.
func (m *mover) executePlan(ctx context.Context, plan planner) error {
	runtime := m.config.Runtime
	spaceErrors := make(map[directory.GroupID]error)
	var lastSpaceError error // A weighted plan omits a move that was canceled.
	for isSynced, lastProgressTime := false, runtime.Now(); ctx.Err() == nil; {
		current := m.connection.Directory()
		moves, err := plan(current)
		if err != nil {
			return err
		}
		if m.OnProgress != nil {
			m.OnProgress(m.result.ShardCount, m.result.ShardCount+countShards(moves))
		}
		move, hasMove := selectMove(current, moves, spaceErrors)
		switch {
		case !hasMove && isSynced && len(moves) > 0:
			return spaceErrors[moves[0].Destination]
		case !hasMove && isSynced:
			return lastSpaceError
		case !hasMove:
			isSynced, err = true, m.syncAllGroups(ctx, m.connection)
		default:
			isSynced, err = false, m.executeStep(ctx, current, move)
		}
		switch {
		case err == nil:
			lastProgressTime = runtime.Now()
		case errors.Is(err, register.ErrNoSpace):
			spaceErrors[move.Destination], lastSpaceError = err, err
		case errors.Is(err, cluster.ErrObsolete):
			if err := m.waitAfterConflict(ctx, move.LastShard, lastProgressTime); err != nil {
				return err
			}
		default:
			return err
		}
	}
	return ctx.Err()
}

// selectMove returns the first of moves whose destination has no element in spaceErrors. Of the others it returns only
// the shards that have a target, which must either move or return to their owner.
func selectMove(
	current *directory.Directory, moves []directory.Move, spaceErrors map[directory.GroupID]error,
) (selected directory.Move, exists bool) {
	for _, move := range moves {
		for ; move.LastShard >= move.FirstShard; move.LastShard-- {
			if spaceErrors[move.Destination] == nil || len(current.GetPlacement(move.LastShard).Targets) > 0 {
				return move, true
			}
		}
	}
	return directory.Move{}, false
}

// waitAfterConflict prevents a livelock of commands that supersede each other's targets of shard. Its backoff has no
// upper bound, because a step may take any time. It then requires a quorum of each group of the placement, because a
// conflict ends a read before its timeout.
func (m *mover) waitAfterConflict(ctx context.Context, shard int, lastProgressTime time.Duration) error {
	now := m.config.Runtime.Now()
	m.sleepUntil(ctx, now+platform.AddJitter(m.config.Runtime, max((now-lastProgressTime)/2, minRetryDelay)))
	return m.syncGroups(ctx, m.connection.Directory().GetPlacement(shard).Groups)
}

// executeStep performs the longest suffix of move that has one placement and is within the limits of a step.
func (m *mover) executeStep(ctx context.Context, current *directory.Directory, move directory.Move) error {
	stepCount := max(minStepsPerCluster, minStepsPerGroup*len(current.ListLiveGroups()))
	step := move.GetSuffix(max(current.Manifest.ShardCount/stepCount, 1))
	for !hasPlacement(current, step, current.GetPlacement(step.LastShard)) {
		step.FirstShard++
	}
	if err := m.moveRun(ctx, current, step); err != nil {
		return fmt.Errorf("move shards %d to %d to group %v: %w",
			step.FirstShard, step.LastShard, step.Destination, err)
	}
	m.result.Moves = directory.AppendMove(m.result.Moves, step)
	m.result.ShardCount += step.ShardCount()
	platform.Sleep(m.config.Runtime, stepDelay)
	return nil
}
