package node

import (
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// freeVoidRecords frees the void records of a serving node. If it has missed a mark or a deletion, it first merges the
// tables of two serving peers, which form a quorum with it (R28).
func (n *Node) freeVoidRecords() error {
	current := n.Snapshot()
	if !n.replica.HasVoidValues() {
		return n.replica.FreeVoidRecords(current.Directory)
	}
	merged := quorum.SetOf(current.Target.MemberIndex)
	var failures error
	for memberIndex := range (quorum.AllMembers &^ merged).All() {
		// The space that the peer's records need may be that of the void records.
		if err := n.mergeServingPeer(memberIndex); err != nil && !errors.Is(err, register.ErrNoSpace) {
			failures = errors.Join(failures, err)
			continue
		}
		merged |= quorum.SetOf(memberIndex)
		if merged.IsQuorum() {
			return n.replica.FreeVoidRecords(current.Directory)
		}
	}
	return failures
}

// mergeServingPeer asks for the peer's state, because its last heartbeat may have waited while this node was paused.
func (n *Node) mergeServingPeer(memberIndex int) error {
	reply, err := rpc.Call(n.getPeerEndpoint(memberIndex), wire.GetStatus, wire.Empty{}, nil)
	switch {
	case err != nil:
		return err
	case reply.Message.State != wire.StateServing:
		return fmt.Errorf("member %d is %s", memberIndex, reply.Message.State)
	case n.replica.Store.IsNearLimit():
		return register.ErrNoSpace
	}
	return n.repairFrom(memberIndex, false)
}
