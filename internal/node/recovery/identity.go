package recovery

import (
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// The steps in this file keep a second process from taking an incarnation of a member that still runs (R20).

// duplicateTimeout is the delay that a member's address adds to a recovery if it neither answers nor refuses.
const duplicateTimeout = time.Second

// findDuplicate returns the status of another process that acts as the member at its recorded address. It uses a new
// connection, because a host name may have moved since the last one.
func (a *attempt) findDuplicate() (status wire.NodeStatus, isFound bool) {
	current := a.Replica.Snapshot()
	address := current.Group.Members[current.Target.MemberIndex].Address
	peer := rpc.NewPeer(a.Pool.Runtime, a.Pool.Network, address, nil)
	defer peer.Close()
	reply, err := rpc.Call(rpc.Endpoint{Peer: peer, Timeout: duplicateTimeout}, wire.GetStatus, wire.Empty{}, nil)
	return reply.Message, err == nil && reply.Message.IsDuplicate(current.Target, a.StartID)
}

// detectClone marks the disk untrusted if the member runs on another trusted disk that is no older (R18). A block-level
// clone shows no other evidence.
func (a *attempt) detectClone() error {
	if !a.start.IsTrusted {
		return nil
	}
	original, isFound := a.findDuplicate()
	if !isFound || !original.IsTrusted || original.Incarnation.Less(a.start.Metadata.Incarnation) {
		return nil
	}
	a.Replica.Logger.Warn("disk is untrusted", "evidence", "another process runs as this member",
		"member_address", original.Address)
	return a.Replica.UpdateMetadata(func(next *replica.Metadata) { next.IsTrusted, next.IsIntactCopy = false, true })
}

// waitForCommand keeps an untrusted node from contacting its peers while the member has another address.
func (a *attempt) waitForCommand() error {
	return a.waitUntil("an untrusted disk at a new address needs replace, or group recover with --moved-nodes",
		func() bool { return !a.Replica.Snapshot().NeedsCommand })
}

// checkReplacedMember durably voids the authorization of a replacement if the old node answers again. The command may
// have failed long ago, and a node that was only paused or cut off has taken no higher incarnation.
func (a *attempt) checkReplacedMember() error {
	if !a.Replica.Snapshot().MayReplace {
		return nil
	}
	old, isFound := a.findDuplicate()
	if !isFound {
		return nil
	}
	a.Replica.Logger.Warn("replacement is canceled, because the old node answers", "member_address", old.Address)
	if err := a.Replica.UpdateMetadata(func(next *replica.Metadata) { next.IsReplacing = false }); err != nil {
		return err
	}
	return ErrInterrupted
}

// waitUntilReachable delays an untrusted node until the member's address is known to lead to this process. A copy, or a
// node that has been replaced, can advertise that address too.
func (a *attempt) waitUntilReachable() error {
	if current := a.Replica.Snapshot(); current.IsTrusted || current.MayReplace {
		return nil
	}
	return a.waitUntil("no peer reaches this node at the member's address, which another node may have taken over",
		func() bool {
			if !a.IsReachable.Swap(false) {
				return false
			}
			_, isFound := a.findDuplicate()
			return !isFound
		})
}

// waitUntil polls condition, and logs reason every logInterval.
func (a *attempt) waitUntil(reason string, condition func() bool) error {
	runtime := a.Pool.Runtime
	for lastLogTime := runtime.Now(); !condition(); platform.Sleep(runtime, checkInterval) {
		current := a.Replica.Snapshot()
		if a.IsInterrupted() || current.State != wire.StateRecovering {
			return ErrInterrupted
		}
		if now := runtime.Now(); now-lastLogTime >= logInterval {
			lastLogTime = now
			a.Replica.Logger.Warn(reason, "member_address", current.Group.Members[current.Target.MemberIndex].Address)
		}
	}
	return nil
}
