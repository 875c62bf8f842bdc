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

type pendingJoin struct {
	wire.JoinRequest
	directory *directory.Directory
	done      func(error)
}

func (j *pendingJoin) getTarget() wire.Target {
	return wire.Target{Cluster: j.directory.Manifest.ClusterID, Group: j.Group.ID(), MemberIndex: j.MemberIndex}
}

func (j *pendingJoin) isReplacing() bool { return j.Replace || j.Force != nil }

// isRepetition reports whether j gives a node at address, in the state current, no authority that it lacks.
func (j *pendingJoin) isRepetition(current *replica.Snapshot, address string) bool {
	isExtension := current.MayReplace && current.Metadata.ReplacedIncarnation.Less(j.ReplacedIncarnation)
	isFirstCommand := j.Replace && !current.HasCommand() && current.GetRecordedAddress() != address
	return current.Target == j.getTarget() && j.Force == nil && !current.NeedsCommand && !isExtension && !isFirstCommand
}

func (n *Node) handleJoin(call controlCall[wire.JoinRequest, wire.Empty]) (err error) {
	join := pendingJoin{JoinRequest: call.message}
	join.done = call.deferReply(func() error { return call.respond(wire.Empty{}, nil) })
	if join.isReplacing() {
		if err := call.requireRole(platform.RoleAdmin); err != nil {
			return err
		}
	}
	if join.MemberIndex < 0 || join.MemberIndex >= quorum.MemberCount || len(join.Secret) == 0 ||
		(join.Force != nil && len(join.Force) < quorum.MemberCount) {
		return fmt.Errorf("join is invalid: member index=%d, secret bytes=%d, forced addresses=%d",
			join.MemberIndex, len(join.Secret), len(join.Force))
	}
	join.directory, err = wire.ParseDirectory(call.payload)
	if err != nil {
		return err
	}
	// A repeated join must not interrupt the recovery that the first one started.
	if join.isRepetition(call.snapshot, n.config.Address) {
		return n.replica.StartDirectoryMerge(join.directory.Registers(), join.done)
	}
	if n.pendingJoinCount.Load() >= maxPendingJoins {
		return wire.StatusOverloaded.Refuse(fmt.Sprintf("%d joins are pending", maxPendingJoins))
	}
	n.pendingJoinCount.Add(1)
	n.joins.Put(join)
	return nil
}

func (n *Node) newRecoveryConfig() recovery.Config {
	return recovery.Config{
		Replica: n.replica, Pool: n.pool, GracePeriod: n.config.RecoveryGracePeriod,
		IsInterrupted: func() bool {
			return n.isClosed.Load() || n.pendingJoinCount.Load() > 0 || n.replica.Store.Err() != nil
		},
		GetAddress:    func(memberIndex int) string { return n.getGroupAnnouncements().Members[memberIndex].Address },
		ReceivedBytes: &n.recoveryReceivedBytes, IsReachable: &n.isReachable, StartID: n.startID,
	}
}

// runLifecycle is the only task that writes the metadata: it applies joins and runs recovery.
func (n *Node) runLifecycle() {
	defer n.lifecycleEnded.Notify()
	config := n.newRecoveryConfig()
	for timeout := time.Duration(0); !n.isClosed.Load(); {
		joins := n.joins.Take(timeout)
		if timeout == platform.NoTimeout {
			n.isReachable.Store(false) // The address may have been given to the node that has superseded this one.
		}
		for _, join := range joins {
			err := n.applyJoin(&join)
			n.logJoin(&join, err)
			if err == nil {
				n.isReachable.Store(true)
			}
			if err == nil && join.Force != nil {
				config.ForcedSources, config.ForcedDirectory = join.Force, join.directory
			}
			n.pendingJoinCount.Add(-1)
			join.done(err)
		}
		if n.getState(n.Snapshot()) != wire.StateRecovering || n.isClosed.Load() {
			timeout, config.ForcedSources = platform.NoTimeout, nil
			continue
		}
		timeout = 0
		if err := recovery.Run(config); err != nil && !errors.Is(err, recovery.ErrInterrupted) {
			n.config.Logger.Error("recovery failed", "error", err)
			timeout = recoveryRetryDelay
		}
	}
}

// applyJoin applies R20.
func (n *Node) applyJoin(join *pendingJoin) (err error) {
	current, target, owner := n.Snapshot(), join.getTarget(), n.replica.GetSegmentOwner()
	switch {
	case current.State != wire.StateUninitialized && current.Target != target:
		return fmt.Errorf("node is already member %d of group %v in cluster %v",
			current.Target.MemberIndex, current.Target.Group, current.Target.Cluster)
	case owner != wire.Target{} && (owner.Cluster != target.Cluster || owner.Group != target.Group):
		return fmt.Errorf("data directory holds records of group %v in cluster %v", owner.Group, owner.Cluster)
	case (current.State == wire.StateUninitialized || join.Force != nil) &&
		join.StartID != 0 && join.StartID != n.startID:
		return errors.New("node has restarted since the command read its status; repeat the command")
	case current.State == wire.StateUninitialized:
		err = n.replica.UpdateMetadata(func(next *replica.Metadata) {
			next.Manifest, next.Secret = join.directory.Manifest, join.Secret
			next.Group, next.MemberIndex = join.Group, join.MemberIndex
			if join.isReplacing() {
				n.markReplacing(next, join)
			} else if join.Group.Founders[join.MemberIndex].ID == next.NodeID {
				next.Incarnation, next.IsTrusted = directory.InitialTag, true
			}
		})
	case current.State != wire.StateServing && join.isReplacing():
		err = n.replica.UpdateMetadata(func(next *replica.Metadata) { n.markReplacing(next, join) })
	}
	if err != nil {
		return err
	}
	return n.replica.MergeDirectory(join.directory.Registers())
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
		"is_replacement", join.isReplacing(), "is_forced", join.Force != nil)
	if err != nil {
		logger.Warn("join refused", "error", err)
		return
	}
	logger.Info("joined group")
}
