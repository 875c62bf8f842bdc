package node

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/korimo/quoreg/internal/node/recovery"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// pendingChange is a change of the metadata that awaits the lifecycle task.
type pendingChange struct {
	apply func() error
	done  func(error)
}

type pendingJoin struct {
	wire.JoinRequest
	directory *directory.Directory
}

func (j *pendingJoin) getTarget() wire.Target {
	return wire.Target{Cluster: j.directory.Manifest.ClusterID, Group: j.Group.ID(), MemberIndex: j.MemberIndex}
}

// assignMember makes next the metadata of the member that j names.
func (j *pendingJoin) assignMember(next *replica.Metadata) {
	next.Manifest, next.Secret = j.directory.Manifest, j.Secret
	next.Group, next.MemberIndex = j.Group, j.MemberIndex
}

// isRepetition reports whether j gives a node at address, in the state current, no authority that it lacks.
func (j *pendingJoin) isRepetition(current *replica.Snapshot, address string) bool {
	isExtension := current.MayReplace && current.Metadata.ReplacedIncarnation.Less(j.ReplacedIncarnation)
	isFirstCommand := j.Replace && !current.HasCommand() && current.GetRecordedAddress() != address
	return current.Target == j.getTarget() && !current.NeedsCommand && !isExtension && !isFirstCommand &&
		current.State != wire.StateSealed
}

func (n *Node) handleJoin(call controlCall[wire.JoinRequest, wire.Empty]) (err error) {
	join := pendingJoin{JoinRequest: call.message}
	done := call.deferReply(func() error { return call.respond(wire.Empty{}, nil) })
	if join.Replace || join.Ballot != 0 {
		if err := call.requireRole(platform.RoleAdmin); err != nil {
			return err
		}
	}
	if join.MemberIndex < 0 || join.MemberIndex >= quorum.MemberCount || len(join.Secret) == 0 {
		return fmt.Errorf("join is invalid: member index=%d, secret bytes=%d", join.MemberIndex, len(join.Secret))
	}
	join.directory, err = wire.ParseDirectory(call.payload)
	if err != nil {
		return err
	}
	// A repeated join must not interrupt the recovery that the first one started.
	if join.isRepetition(call.snapshot, n.config.Address) {
		return n.replica.StartDirectoryMerge(join.directory.Registers(), done)
	}
	return n.startChange(done, func() error {
		err := n.applyJoin(&join)
		n.logJoin(&join, err)
		if err == nil {
			n.isReachable.Store(true)
		}
		return err
	})
}

// startChange interrupts a recovery, and calls apply and then done on the lifecycle task, unless it returns an error.
func (n *Node) startChange(done func(error), apply func() error) error {
	switch {
	case n.restart.isPending.Load():
		return errRestarting
	case n.pendingChangeCount.Load() >= maxPendingChanges:
		return wire.StatusOverloaded.Refuse(fmt.Sprintf("%d changes are pending", maxPendingChanges))
	}
	n.pendingChangeCount.Add(1)
	n.changes.Put(pendingChange{apply, done})
	return nil
}

func (n *Node) newRecoveryConfig() recovery.Config {
	return recovery.Config{
		Replica: n.replica, Pool: n.pool, GracePeriod: n.config.RecoveryGracePeriod,
		IsInterrupted: func() bool {
			return n.isClosed.Load() || n.pendingChangeCount.Load() > 0 || n.replica.Store.Err() != nil
		},
		GetAddress:    func(memberIndex int) string { return n.getGroupAnnouncements().Members[memberIndex].Address },
		ReceivedBytes: &n.recoveryReceivedBytes, IsReachable: &n.isReachable, StartID: n.startID,
	}
}

// runLifecycle is the only task that writes the metadata: it applies changes and runs recovery.
func (n *Node) runLifecycle() {
	defer n.lifecycleEnded.Notify()
	if err := n.replica.FinishAdoption(); err != nil {
		n.config.Logger.Error("adoption of the successor failed", "error", err)
	}
	n.discardIfStale()
	config, isRetirementLogged := n.newRecoveryConfig(), false
	for timeout := time.Duration(0); !n.isClosed.Load(); {
		changes := n.changes.Take(timeout)
		if timeout == platform.NoTimeout {
			n.isReachable.Store(false) // The address may have been given to the node that has superseded this one.
		}
		for _, change := range changes {
			err := errRestarting
			if !n.restart.isPending.Load() {
				err = change.apply()
			}
			n.pendingChangeCount.Add(-1)
			change.done(err)
		}
		n.discardIfVoid()
		current := n.Snapshot()
		if n.restart.isPending.Load() { // A disk that is about to be erased must take no incarnation.
			timeout = platform.NoTimeout
			continue
		}
		if current.Metadata.IsCopying && !config.IsInterrupted() {
			timeout = n.continueCopy(config.IsInterrupted)
			continue
		}
		if current.State == wire.StateRetired && !isRetirementLogged {
			isRetirementLogged = true
			n.logRetirement(current)
		}
		if n.getState(current) != wire.StateRecovering || n.isClosed.Load() {
			timeout = platform.NoTimeout
			continue
		}
		timeout = 0
		if err := recovery.Run(config); err != nil && !errors.Is(err, recovery.ErrInterrupted) {
			n.config.Logger.Error("recovery failed", "error", err)
			timeout = recoveryRetryDelay
		}
	}
}

// logRetirement tells the operator of a returning node why it does not serve.
func (n *Node) logRetirement(current *replica.Snapshot) {
	logger := n.config.Logger.With("group", current.Target.Group, "member_address", current.GetRecordedAddress())
	message := "another node is this member"
	if joinTime := directory.GetSpareJoinTime(current.Group.View[current.Target.MemberIndex]); joinTime != 0 {
		message = "a spare has replaced this node while it was silent"
		logger = logger.With("replaced_at", time.UnixMicro(int64(joinTime)).UTC())
	}
	logger.Warn(message + "; the node keeps its records and serves none, " +
		"and can be used again once its data directory has been deleted")
}

// applyJoin applies R20.
func (n *Node) applyJoin(join *pendingJoin) (err error) {
	current, target, owner := n.Snapshot(), join.getTarget(), n.replica.GetSegmentOwner()
	ancestry, isUninitialized := join.directory.Manifest.Ancestry, current.State == wire.StateUninitialized
	switch {
	case join.SpareStep != "" || current.Metadata.IsCopying:
		return n.applySpareJoin(join)
	case (isUninitialized || join.Ballot != 0) && join.StartID != 0 && join.StartID != n.startID:
		return errRestarted
	case ancestry.Succeeds(current.Target.Cluster) || (isUninitialized && ancestry.Succeeds(owner.Cluster)):
		return n.joinSuccessor(join)
	case !isUninitialized && current.Target != target:
		return fmt.Errorf("node is already member %d of group %v in cluster %v",
			current.Target.MemberIndex, current.Target.Group, current.Target.Cluster)
	case current.State == wire.StateSealed:
		return errors.New("node is sealed; repeat group recover, or run it with --abort")
	case isUninitialized && owner != wire.Target{} && (owner.Cluster != target.Cluster || owner.Group != target.Group):
		return newForeignRecordsError(owner)
	case isUninitialized && join.IsLost:
		return n.adoptSuccessor(join)
	case isUninitialized:
		err = n.replica.UpdateMetadata(func(next *replica.Metadata) {
			join.assignMember(next)
			if join.Replace {
				n.markReplacing(next, join)
			} else if join.Group.Founders[join.MemberIndex].ID == next.NodeID {
				next.Incarnation, next.IsTrusted = directory.InitialTag, true
			}
		})
	case current.State != wire.StateServing && join.Replace:
		err = n.replica.UpdateMetadata(func(next *replica.Metadata) { n.markReplacing(next, join) })
	}
	if err != nil {
		return err
	}
	return n.replica.MergeDirectory(join.directory.Registers())
}

func newForeignRecordsError(owner wire.Target) error {
	return fmt.Errorf("data directory holds records of group %v in cluster %v", owner.Group, owner.Cluster)
}

// markReplacing also records the replaced address, by which a repeated replace command recognizes its earlier run.
func (n *Node) markReplacing(next *replica.Metadata, join *pendingJoin) {
	group := join.directory.GetGroup(join.Group.ID())
	lastRestart := group.View[join.MemberIndex]
	lastRestart.WriterID = math.MaxUint64
	next.IsReplacing, next.ReplacedIncarnation = true, cmp.Or(join.ReplacedIncarnation, lastRestart)
	next.IsSelfAuthorized = false
	if member := group.Members[join.MemberIndex]; member.Address != n.config.Address {
		next.ReplacedAddress, next.ReplacedHost = member.Address, member.Host
	}
}

func (n *Node) logJoin(join *pendingJoin, err error) {
	target := join.getTarget()
	logger := n.config.Logger.With("cluster", target.Cluster, "group", target.Group, "member_index", target.MemberIndex,
		"is_replacement", join.Replace || join.SpareStep != "")
	if err != nil {
		logger.Warn("join refused", "error", err)
		return
	}
	if join.SpareStep == wire.SpareStepCopy {
		logger.Info("copying the records of a group")
		return
	}
	logger.Info("joined group")
}
