package node

import (
	"bytes"
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// handleStore acknowledges each record whose placement matches from admission to commit (R9).
func (n *Node) handleStore(r request, body []byte) error {
	basis, receivedAt := n.Snapshot(), n.config.Runtime.Now()
	if err := n.checkServing(basis); err != nil {
		n.applyLiveStore(basis, body)
		return err
	}
	store, err := wire.ParseStore(body)
	if err != nil {
		return err
	}
	recordCount, mismatches := store.RecordCount, findMismatches(store, basis.Directory)
	n.storeFrameCount.Add(1)
	n.storeCount.Add(uint64(recordCount))
	return n.replica.Store.Commit(store.Records, r.deferReply(func() error {
		n.replica.RecordAcknowledgement()
		n.storeLatency.record(receivedAt, n.config.Runtime.Now())
		reply := mismatches
		if !n.replica.Directory().SharesPlacements(basis.Directory) {
			// Placements change rarely and a repeated store needs no sync, so the unaffected records are not singled out.
			reply = bytes.Repeat([]byte{1}, recordCount)
		}
		if r.reply(basis, wire.StatusOK, reply); reply != nil {
			n.replica.DropForeignShards()
		}
		return nil
	}))
}

// findMismatches returns the body of the reply to store under the placements of current.
func findMismatches(store wire.Store, current *directory.Directory) (mismatches []byte) {
	index := 0
	for record := range register.Records(store.Records) {
		if current.GetFingerprint(register.HashName(record.Name())) != store.GetFingerprint(index) {
			if mismatches == nil {
				mismatches = make([]byte, store.RecordCount)
			}
			mismatches[index] = 1
		}
		index++
	}
	return mismatches
}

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
	if err := n.checkServing(call.basis); err != nil {
		return err
	}
	if err := check(); err != nil {
		return err
	}
	if n.replica.Store.IsNearLimit() && !call.message.UsesReserve && n.addsNames(call.payload) {
		return wire.StatusNoSpace.Refuse("it is near its memory or disk limit")
	}
	return n.replica.Store.Commit(call.payload, call.deferReply(func() error {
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
	return wire.StatusPlacementMismatch.Refuse(fmt.Sprintf("shards %d to %d", current.GetShard(hashes.First), current.GetShard(hashes.Last)))
}

func validateHashRange(hashes register.HashRange) error {
	if hashes.First > hashes.Last {
		return fmt.Errorf("%w: hash range %+v is empty", wire.ErrMalformed, hashes)
	}
	return nil
}
