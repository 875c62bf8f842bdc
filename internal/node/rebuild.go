package node

import (
	"cmp"
	"crypto/hmac"
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// This file is a node's part in a rebuild, which continues the cluster under a new ID after a group has lost three
// disks (docs/internals/rebuild.md). Every function but the handlers belongs to the lifecycle task.

const restartingMessage = "it is reopening its data directory"

var (
	errRestarting = wire.StatusOverloaded.Refuse(restartingMessage)
	errRestarted  = errors.New("node has restarted since the command read its status; repeat the command")
	errOutranked  = errors.New("node is not sealed by this run of group recover; repeat the command")
	errExcluded   = errors.New("data directory may hold writes that the rebuilt cluster lacks, and stays sealed; " +
		"salvage it, and then delete it")
)

// sealedKinds are the control requests that a sealed node answers.
var sealedKinds = []wire.Kind{
	wire.GetStatus.Kind, wire.GetManifest.Kind, wire.ExchangeDirectory.Kind, wire.Transfer.Kind, wire.Join.Kind,
	wire.Rebuild.Kind,
}

func (n *Node) handleRebuild(call controlCall[wire.RebuildRequest, wire.Empty]) error {
	request, done := call.message, call.deferReply(func() error { return call.respond(wire.Empty{}, nil) })
	if request.Step != wire.StepSeal && request.StartID != n.startID {
		return errRestarted
	}
	if request.Step == wire.StepLoad {
		if _, err := wire.ValidateUserRecords(call.payload); err != nil {
			return err
		}
		if !isLoading(call.snapshot) {
			return errors.New("node does not await the records of a rebuild")
		}
		return n.replica.Store.CommitBulk(call.payload, done)
	}
	if request.Step == wire.StepTrust { // It can copy every record, so the caller follows it in the status instead.
		if err := n.startChange(n.logTrustFailure, n.trustLoadedRecords); err != nil {
			return err
		}
		return call.respond(wire.Empty{}, nil)
	}
	return n.startChange(done, func() error {
		if n.Snapshot().Target != call.snapshot.Target {
			return wire.StatusWrongTarget.Refuse("node has adopted a successor")
		}
		switch request.Step {
		case wire.StepSeal:
			return n.seal(wire.Seal{Ballot: request.Ballot})
		case wire.StepUnseal:
			return n.unseal()
		case wire.StepErase:
			return n.eraseIfRemoved()
		default:
			return fmt.Errorf("rebuild step %q is unknown to version %s", request.Step, n.config.Version)
		}
	})
}

// handleSuccessor seals the node after a serving successor, or a peer that knows of one, has refused one of its
// requests.
func (n *Node) handleSuccessor() {
	cluster := n.Snapshot().Target.Cluster
	_ = n.startChange(func(error) {}, func() error { // The next refusal repeats it after a failure.
		if n.Snapshot().Target.Cluster != cluster {
			return nil
		}
		return n.seal(wire.Seal{HasSuccessor: true})
	})
}

// seal persists requested, after which the node counts in no quorum and merges no register. If the node was not sealed,
// it then restarts, which ends its commits and all its tasks. Otherwise:
//  1. The node begins a directory exchange with a node that the rebuild does not reach.
//  2. It is sealed, and adopts the successor.
//  3. The reply arrives, and brings a sweep of the predecessor into the successor.
func (n *Node) seal(requested wire.Seal) error {
	current := n.Snapshot()
	previous := current.Metadata.Seal
	merged := wire.Seal{
		Ballot: max(previous.Ballot, requested.Ballot), HasSuccessor: previous.HasSuccessor || requested.HasSuccessor,
		IsExcluded: previous.IsExcluded || requested.IsExcluded,
	}
	switch {
	case requested.Ballot != 0 && requested.Ballot < previous.Ballot:
		return errOutranked
	case merged == previous:
		return nil
	case current.State != wire.StateSealed:
		n.restart.isPending.Store(true)
		defer n.config.onRestart()
	}
	if merged.HasSuccessor && !previous.HasSuccessor {
		n.config.Logger.Warn("group recover has rebuilt the cluster without this node; " +
			"if it stays sealed, salvage its data directory before you delete it")
	}
	return n.replica.UpdateMetadata(func(next *replica.Metadata) { next.Seal = merged })
}

func (n *Node) unseal() error {
	if n.Snapshot().Metadata.Seal.HasSuccessor {
		return errors.New("node cannot be unsealed, because the successor of its cluster serves")
	}
	return n.replica.UpdateMetadata(func(next *replica.Metadata) { next.Seal = wire.Seal{} })
}

// joinSuccessor is applyJoin for a data directory of a predecessor.
func (n *Node) joinSuccessor(join *pendingJoin) error {
	current, target, predecessors := n.Snapshot(), join.getTarget(), join.directory.Manifest.Ancestry.Predecessors
	own, isUninitialized := current.Target, current.State == wire.StateUninitialized
	if isUninitialized {
		own = n.replica.GetSegmentOwner()
	}
	switch {
	case own.Group != target.Group || (!isUninitialized && own.MemberIndex != target.MemberIndex):
		return newForeignRecordsError(own)
	case !isUninitialized && !hmac.Equal(join.Secret, current.Metadata.Secret):
		return errors.New("the secret of the successor differs")
	case join.Ballot == 0:
		return n.acceptInvitation(join, own)
	case !isUninitialized && join.Ballot != current.Metadata.Seal.Ballot:
		return errOutranked
	case isUninitialized && (!join.IsLost || own.Cluster != predecessors[len(predecessors)-1].Cluster):
		return fmt.Errorf("%w, and no metadata; delete it", newForeignRecordsError(own))
	}
	return n.adoptSuccessor(join)
}

// acceptInvitation brings a node that has missed the rebuild into the successor. own is its member in the predecessor.
//
// A disk that cannot join may hold the only copies of acknowledged writes, so it stays sealed until the operator
// deletes it. The refusal is durable. A later sweep of the successor could otherwise cover the node's directory, and
// the node would join after all.
func (n *Node) acceptInvitation(join *pendingJoin, own wire.Target) error {
	if n.Snapshot().State == wire.StateUninitialized {
		return fmt.Errorf("%w from before a rebuild, and no metadata; move it away", newForeignRecordsError(own))
	}
	if err := n.seal(wire.Seal{HasSuccessor: true}); err != nil {
		return err
	}
	switch current := n.Snapshot(); {
	case n.restart.isPending.Load():
		return errRestarting
	case current.Metadata.Seal.IsExcluded:
	case !join.directory.Manifest.Ancestry.ContinuesGroup(own.Cluster, own.Group):
	case join.directory.Covers(current.Directory, own.Group):
		return n.adoptSuccessor(join)
	}
	return cmp.Or(n.seal(wire.Seal{IsExcluded: true}), errExcluded)
}

func (n *Node) adoptSuccessor(join *pendingJoin) error {
	err := n.replica.Adopt(join.directory, func(next *replica.Metadata) {
		if next.Group == (directory.GroupManifest{}) {
			next.Secret, next.Group, next.MemberIndex = join.Secret, join.Group, join.MemberIndex
		}
		next.IsSpare = false // The disk may receive the only copies of records.
		if join.IsLost {
			next.Incarnation = join.directory.GetGroup(join.Group.ID()).View[join.MemberIndex]
			next.IsTrusted, next.IsIntactCopy = false, next.IsTrusted || next.IsIntactCopy
			next.IsReplacing, next.IsSelfAuthorized = false, false
		}
	})
	if err != nil || !join.IsLost {
		return err
	}
	return n.replica.ForgetObservedProgress()
}

// isLoading reports whether the node is a member of a lost group, with the incarnation that the rebuild gave it.
func isLoading(current *replica.Snapshot) bool {
	return current.State == wire.StateRecovering && !current.Metadata.IsTrusted &&
		current.Metadata.Incarnation == current.Group.View[current.Target.MemberIndex] &&
		current.Metadata.Incarnation.Sequence == current.Metadata.Manifest.Ancestry.Ballot
}

// trustLoadedRecords does nothing if the node has begun to recover from three peers that are already trusted.
func (n *Node) trustLoadedRecords() error {
	if !isLoading(n.Snapshot()) {
		return nil
	}
	if err := n.replica.Store.RemoveDamage(); err != nil {
		return err
	}
	return n.replica.UpdateMetadata(func(next *replica.Metadata) { next.IsTrusted, next.IsIntactCopy = true, false })
}

func (n *Node) logTrustFailure(err error) {
	if err != nil {
		n.config.Logger.Error("cannot finish the rebuild of the group", "error", err)
	}
}

func (n *Node) eraseIfRemoved() error {
	if group := n.Snapshot().Group; group.State != directory.GroupRemoved {
		return fmt.Errorf("group %v is %v, expected removed", group.ID, group.State)
	}
	n.config.Logger.Warn("erasing the data directory", "reason", "its group is removed")
	n.startErasure()
	return nil
}

// startErasure makes the Process replace the Node with an empty one.
func (n *Node) startErasure() {
	n.restart.needsErasure.Store(true)
	n.restart.isPending.Store(true)
	n.config.onRestart()
}
