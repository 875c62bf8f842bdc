package node

import (
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// handleMove stores one chunk of a move (R11, R12).
func (n *Node) handleMove(call controlCall[wire.MoveRequest, wire.Empty]) error {
	if _, err := wire.ValidateUserRecords(call.payload); err != nil {
		return err
	}
	check := func() error {
		current := n.Snapshot()
		if state := current.Group.State; state != directory.GroupActive {
			return wire.StatusDraining.Refuse(fmt.Sprintf("group %v is %v", current.Group.ID, state))
		}
		return checkPlacement(current.Directory, call.message.Hashes, call.message.Fingerprint)
	}
	if err := n.checkServing(call.snapshot); err != nil {
		return err
	}
	if err := check(); err != nil {
		return err
	}
	if n.replica.Store.IsNearLimit() && !call.message.UsesReserve && n.addsNames(call.payload) {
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
