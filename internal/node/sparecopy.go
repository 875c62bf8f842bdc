package node

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/recovery"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replication"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// This file is the part of an automatic replacement that runs on the node of a spare (docs/internals/spares.md). Every
// function but the handler and describeCopy belongs to the lifecycle task.

// copyState is the progress of the copy. A Node makes at most one, because discarding it replaces the Node.
type copyState struct {
	isCaughtUp atomic.Bool
	failure    atomic.Pointer[string]

	// sourceOffset selects the peer, and advances after each failure.
	sourceOffset     int
	lastPassDuration time.Duration
}

// describeCopy returns the zero value unless the node copies.
func (n *Node) describeCopy(current *replica.Snapshot) (described wire.SpareCopy) {
	if !current.Metadata.IsCopying {
		return described
	}
	described.Target = current.Target
	described.IsCaughtUp = n.copy.isCaughtUp.Load() && !n.restart.isPending.Load()
	if failure := n.copy.failure.Load(); failure != nil {
		described.Failure = *failure
	}
	return described
}

// applySpareJoin is applyJoin for a request with a wire.SpareStep, or for a node that copies.
func (n *Node) applySpareJoin(join *pendingJoin) (err error) {
	current := n.Snapshot()
	isSameCopy := current.Metadata.IsCopying && current.Target == join.getTarget()
	switch {
	case join.SpareStep != "" && (!n.config.IsSpare || current.State != wire.StateUninitialized):
		return errors.New("node is not an unused spare")
	case join.StartID != n.startID && (join.StartID != 0 || join.SpareStep != ""):
		return errRestarted
	case join.SpareStep == wire.SpareStepCopy && isSameCopy:
	case join.SpareStep == wire.SpareStepCopy && !current.Metadata.IsCopying && !n.hasData():
		return n.startCopy(join)
	case isSameCopy && (join.Replace || (join.SpareStep == wire.SpareStepReplace && n.copy.isCaughtUp.Load())):
		err = n.replica.UpdateMetadata(func(next *replica.Metadata) {
			next.IsCopying, next.IsSpare = false, join.SpareStep != ""
			n.markReplacing(next, join)
		})
	case join.SpareStep != "":
		return fmt.Errorf("node is not ready for the step %q of a spare", join.SpareStep)
	default:
		n.discardCopy("a command needs the node")
		return errRestarting
	}
	if err != nil {
		return err
	}
	return n.replica.MergeDirectory(join.directory.Registers())
}

func (n *Node) startCopy(join *pendingJoin) error {
	err := n.replica.UpdateMetadata(func(next *replica.Metadata) {
		join.assignMember(next)
		next.IsSpare, next.IsCopying = true, true
	})
	if err == nil {
		err = n.replica.ClaimSegments()
	}
	if err != nil {
		return err
	}
	n.copy.sourceOffset = int(n.config.Runtime.Random() % quorum.MemberCount)
	return n.replica.MergeDirectory(join.directory.Registers())
}

// continueCopy merges the table of one peer, and returns the time until the next pass. The node's recovery later
// compares the result with a quorum, so safety depends on nothing here. The copy precedes the replacement so that the
// silent member can still return during it. Otherwise:
//  1. The node supersedes the silent member A, and begins a long recovery.
//  2. B and C lose their disks, and A returns intact.
//  3. A no longer counts, so the group has only two trusted disks.
func (n *Node) continueCopy(isInterrupted func() bool) (delay time.Duration) {
	state, startTime := &n.copy, n.config.Runtime.Now()
	err := n.mergeSourceTable(isInterrupted)
	duration := n.config.Runtime.Now() - startTime
	switch {
	case errors.Is(err, recovery.ErrInterrupted):
		return 0
	case err != nil:
		state.sourceOffset++
		state.isCaughtUp.Store(false)
		state.failure.Store(new(err.Error()))
		return recoveryRetryDelay
	}
	// Each pass fetches what has changed during the previous one. Once passes stop shrinking, another gains little.
	isCaughtUp := duration <= shortCopyPassDuration ||
		(state.lastPassDuration != 0 && duration > state.lastPassDuration/2)
	state.lastPassDuration = duration
	state.failure.Store(nil)
	state.isCaughtUp.Store(isCaughtUp)
	if !isCaughtUp {
		return 0
	}
	return max(duration, copyRefreshInterval)
}

// mergeSourceTable sends no probe, which the peers would take for a contact with the member.
func (n *Node) mergeSourceTable(isInterrupted func() bool) error {
	const peerCount = quorum.MemberCount - 1
	sourceIndex := (n.Snapshot().Target.MemberIndex + 1 + n.copy.sourceOffset%peerCount) % quorum.MemberCount
	endpoint := n.getPeerEndpoint(sourceIndex)
	source, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
	if err != nil {
		return err
	} else if source.Message.State != wire.StateServing {
		return fmt.Errorf("%s is %s", source.Message.Address, source.Message.State)
	}
	return replication.NewReceiver(n.replica).MergeTable(replication.Peer{
		OnMerge: func([]byte) { n.copy.failure.Store(nil) },
		Call: func(request wire.TransferRequest, payload []byte) (rpc.Reply[wire.TransferReply], error) {
			reply, err := rpc.Call(endpoint, wire.Transfer, request, payload)
			n.recoveryReceivedBytes.Add(uint64(len(reply.Payload)))
			switch {
			case isInterrupted():
				return reply, recovery.ErrInterrupted
			case err == nil && reply.Stamp.Incarnation != source.Stamp.Incarnation:
				return reply, fmt.Errorf("%s has restarted", source.Message.Address)
			}
			if pause := recovery.ComputeChunkInterval(reply.Message); pause > 0 {
				platform.Sleep(n.config.Runtime, 2*pause) // Two chunks are in flight.
			}
			return reply, err
		},
	})
}

func (n *Node) handleDiscardCopy(call controlCall[wire.Empty, wire.Empty]) error {
	return n.startChange(call.deferReply(func() error { return call.respond(wire.Empty{}, nil) }), func() error {
		if n.Snapshot().Metadata.IsCopying {
			n.discardCopy("the spare no longer replaces that member")
		}
		return nil
	})
}

// discardIfStale makes a spare empty again that has restarted before it took an incarnation. Its copy and the survey
// behind its authorization may be of any age.
func (n *Node) discardIfStale() {
	current := n.Snapshot()
	if current.Metadata.IsSpare && current.Metadata.Incarnation.IsZero() && current.State != wire.StateSealed {
		n.discardCopy("the node has restarted")
	}
}

// discardIfVoid makes a spare empty again whose replacement has been canceled or outranked before it served.
func (n *Node) discardIfVoid() {
	current := n.Snapshot()
	hasMissedRebuild := current.Metadata.Seal.HasSuccessor && current.Metadata.Incarnation.IsZero()
	if current.Metadata.IsSpare && (current.State == wire.StateRetired || hasMissedRebuild) {
		n.discardCopy("the member has returned, or another node has taken it")
	}
}

// discardCopy erases a data directory that has never been trusted, and so has counted in no quorum.
func (n *Node) discardCopy(reason string) {
	if !n.restart.needsErasure.Load() {
		n.config.Logger.Info("discarding the unfinished copy", "group", n.Snapshot().Target.Group, "reason", reason)
		n.startErasure()
	}
}
