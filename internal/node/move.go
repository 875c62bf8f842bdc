package node

import (
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
)

// handleMove stores one chunk of a move (R11, R12).
func (n *Node) handleMove(call controlCall[wire.MoveRequest, wire.Empty]) error {
	if _, err := wire.ValidateUserRecords(call.payload); err != nil {
		return err
	}
	check := func() error {
		current := n.Snapshot()
		if !current.Directory.CanReceive(current.Group.ID, current.Directory.GetShard(call.message.Hashes.First)) {
			return wire.StatusDraining.Refuse(fmt.Sprintf("group %v is %v", current.Group.ID, current.Group.State))
		}
		return checkPlacement(current.Directory, call.message.Hashes, call.message.Fingerprint)
	}
	if err := n.checkServing(call.snapshot); err != nil {
		return err
	}
	if err := check(); err != nil {
		return err
	}
	if n.isFullForMove(call.message) && n.addsNames(call.payload) {
		return wire.StatusNoSpace.Refuse("it is near its memory or disk limit")
	}
	return n.replica.Store.CommitBulk(call.payload, call.deferReply(func() error {
		if err := check(); err != nil {
			n.replica.DropForeignShards()
			return err
		}
		n.replica.RecordAcknowledgement()
		return call.respond(wire.Empty{}, nil)
	}))
}

// isFullForMove reports whether the limits forbid new names from request. They never stop an owner from taking its
// shards back. A target keeps the space above its limits for the write-backs of reads.
func (n *Node) isFullForMove(request wire.MoveRequest) bool {
	current, store := n.Snapshot(), n.replica.Store
	owner := current.Directory.GetPlacement(current.Directory.GetShard(request.Hashes.First)).Owner.Group
	if owner == current.Group.ID && request.UsesReserve || !store.IsNearLimit() {
		return false
	}
	return !request.UsesReserve || store.Stats().LimitUsage >= storage.ReserveLimitUsage
}

func (n *Node) addsNames(records []byte) (isAdding bool) {
	n.replica.Store.Table().VisitChanges(records, func(stored, _ register.Record) bool {
		isAdding = stored == nil
		return !isAdding
	})
	return isAdding
}

// checkPlacement applies R9 to a range of hashes.
func checkPlacement(current *directory.Directory, hashes register.HashRange, fingerprint uint64) error {
	if err := validateHashRange(hashes); err != nil || current.HasFingerprint(hashes, fingerprint) {
		return err
	}
	firstShard, lastShard := current.GetShard(hashes.First), current.GetShard(hashes.Last)
	return wire.StatusPlacementMismatch.Refuse(fmt.Sprintf("shards %d to %d", firstShard, lastShard))
}

func validateHashRange(hashes register.HashRange) error {
	if hashes.First > hashes.Last {
		return fmt.Errorf("%w: hash range %+v is empty", wire.ErrMalformed, hashes)
	}
	return nil
}
