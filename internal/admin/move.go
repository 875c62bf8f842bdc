package admin

import (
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
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	defaultChunkBytes = 64 << 10
	// maxStoreBytes bounds the records of one frame. It exceeds the largest record.
	maxStoreBytes = 2 * register.MaxValueBytes
	// spaceCheckDelay is the time after which a store without a quorum checks whether the destination is full.
	spaceCheckDelay = 250 * time.Millisecond
)

// mover performs the moves of one procedure, one at a time.
type mover struct {
	*Client
	MoveOptions
	connection *cluster.Client
	result     MoveResult
}

// moveRun moves shards that have one placement (R11). It returns cluster.ErrObsolete if another command changes that
// placement or drains the destination, and register.ErrNoSpace if the destination is full.
func (m *mover) moveRun(ctx context.Context, basis *directory.Directory, run directory.Move) error {
	if !basis.GetPlacement(run.FirstShard).Contains(run.Destination) {
		// A target takes part in every operation on its shards (R10), so it must be able to before it is added.
		if err := m.checkSpace(ctx, run.Destination); err != nil {
			return err
		}
	}
	placement, err := m.addTarget(ctx, basis, run)
	if err != nil {
		return err
	}
	if err = m.finishMove(ctx, placement, run, placement.Owner.Group == run.Destination); !errors.Is(err, register.ErrNoSpace) {
		return err
	}
	// While a full group is a target, the shards accept no new names. A draining owner cannot take them back (R12).
	current := m.connection.Directory()
	if current.GetGroupState(run.Source) != directory.GroupActive || run.Source == run.Destination {
		return m.finishMove(ctx, placement, run, true)
	}
	if run.Destination = run.Source; !hasPlacement(current, run, placement) {
		return cluster.ErrObsolete
	}
	if cancellationErr := m.moveRun(ctx, current, run); cancellationErr != nil {
		return cancellationErr
	}
	return err
}

func hasPlacement(current *directory.Directory, run directory.Move, placement *directory.Placement) bool {
	return current.HasFingerprint(current.GetHashRange(run.FirstShard, run.LastShard), placement.Fingerprint)
}

// addTarget makes run.Destination the highest target, unless it is already, and returns the resulting placement.
func (m *mover) addTarget(ctx context.Context, basis *directory.Directory, run directory.Move) (*directory.Placement, error) {
	if placement := basis.GetPlacement(run.FirstShard); placement.GetFinalAssignment().Group == run.Destination {
		return placement, nil
	}
	runtime := m.config.Runtime
	target := directory.Assignment{Group: run.Destination, Tag: register.Tag{Sequence: runtime.WallClock(), WriterID: runtime.Random() &^ 1}}
	for shard := run.FirstShard; shard <= run.LastShard; shard++ {
		target.Tag.Counter = max(target.Tag.Counter, basis.GetPlacement(shard).HighestTag.Counter+1)
	}
	registers := newShardRegisters(run, directory.NewTargetRegister, target)
	// The other groups receive the target with the first read, which they refuse until their placement matches (R9).
	return basis.Merge(registers).GetPlacement(run.FirstShard), m.storeRegisters(ctx, registers, run.Destination)
}

// finishMove copies the records to the highest target of placement, and then makes that the owner.
func (m *mover) finishMove(ctx context.Context, placement *directory.Placement, run directory.Move, usesReserve bool) error {
	if err := m.copyRecords(ctx, placement, run, usesReserve); err != nil {
		return err
	}
	owner := placement.GetFinalAssignment()
	if err := m.storeRegisters(ctx, newShardRegisters(run, directory.NewOwnerRegister, owner), owner.Group); err != nil {
		return err
	}
	// The other groups drop the records when they learn the new owner.
	previous := slices.DeleteFunc(slices.Clone(placement.Groups), func(group directory.GroupID) bool { return group == owner.Group })
	return m.runConcurrently(len(previous), func(index int) error { return m.syncGroup(ctx, m.connection, previous[index]) })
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

// copyRecords reads the shards from every group of placement and stores them at run.Destination, chunk by chunk.
func (m *mover) copyRecords(ctx context.Context, placement *directory.Placement, run directory.Move, usesReserve bool) error {
	runtime, hashes := m.config.Runtime, m.connection.Directory().GetHashRange(run.FirstShard, run.LastShard)
	read := wire.TransferRequest{Hashes: hashes, MaxBytes: m.getChunkBytes()}
	store := wire.MoveRequest{Hashes: hashes, Fingerprint: placement.Fingerprint, UsesReserve: usesReserve}
	for {
		startedAt, previousByteCount := runtime.Now(), m.result.ByteCount
		chunk, err := transfer.ReadChunk(ctx, m.connection, placement, read, m.config.Timeout)
		if err != nil {
			return err
		}
		for _, records := range splitIntoFrames(chunk.Entries) {
			if err := m.storeRecords(ctx, run.Destination, store, records); err != nil {
				return err
			}
			m.result.ByteCount += int64(len(records))
		}
		m.result.RecordCount += int64(len(chunk.Entries))
		m.applyRateLimit(ctx, startedAt, m.result.ByteCount-previousByteCount)
		if chunk.LastHash == hashes.Last {
			return nil
		}
		read.Hashes.First = chunk.LastHash + 1
	}
}

// splitIntoFrames concatenates the records of entries. It returns at least one payload, because even an empty store
// proves that the destination had the placement and was not draining (R11, R12).
func splitIntoFrames(entries []transfer.Entry) (payloads [][]byte) {
	var records []byte
	for _, entry := range entries {
		if len(records)+len(entry.Record) > maxStoreBytes {
			payloads, records = append(payloads, records), nil
		}
		records = append(records, entry.Record...)
	}
	return append(payloads, records)
}

func (m *mover) storeRecords(ctx context.Context, group directory.GroupID, request wire.MoveRequest, records []byte) error {
	err := transfer.StoreChunk(ctx, m.connection, group, request, records, spaceCheckDelay)
	if errors.Is(err, wire.StatusNoSpace) {
		if err := m.checkSpace(ctx, group); err != nil {
			return err
		}
	}
	if errors.Is(err, register.ErrUnavailable) {
		err = transfer.StoreChunk(ctx, m.connection, group, request, records, m.config.Timeout)
	}
	if errors.Is(err, wire.StatusNoSpace) {
		return newNoSpaceError(group)
	}
	return err
}

// applyRateLimit waits until byteCount bytes since startedAt are within MoveOptions.BytesPerSecond.
func (m *mover) applyRateLimit(ctx context.Context, startedAt time.Duration, byteCount int64) {
	if m.BytesPerSecond != 0 {
		m.sleepUntil(ctx, startedAt+time.Duration(byteCount*int64(time.Second)/m.BytesPerSecond))
	}
}

// sleepUntil returns at resumeAt, or when ctx ends.
func (m *mover) sleepUntil(ctx context.Context, resumeAt time.Duration) {
	for runtime := m.config.Runtime; ctx.Err() == nil && runtime.Now() < resumeAt; {
		platform.Sleep(runtime, min(resumeAt-runtime.Now(), cancellationInterval))
	}
}

// checkSpace fails unless a quorum of group serves and is below its memory and disk limits.
func (m *mover) checkSpace(ctx context.Context, group directory.GroupID) error {
	nodes, err := m.fetchQuorumStatus(ctx, m.connection, group)
	if err != nil || !slices.ContainsFunc(nodes, func(node wire.NodeStatus) bool { return node.IsNearLimit }) {
		return err
	}
	var unusableCount atomic.Int32
	addresses := m.connection.Directory().GetGroup(group).Addresses()
	return m.runConcurrently(len(addresses), func(index int) error {
		member := runProbe(addresses[index], m.getEndpoint(addresses[index])).node
		if (member.State != wire.StateServing || member.IsNearLimit) && unusableCount.Add(1) == quorum.Size {
			return newNoSpaceError(group)
		}
		return nil
	})
}

func newNoSpaceError(group directory.GroupID) error {
	return fmt.Errorf("%w: fewer than %d members of group %v are below their memory and disk limits", register.ErrNoSpace, quorum.Size, group)
}
