package node

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func (n *Node) getState(current *replica.Snapshot) wire.State {
	if n.replica.Store.Err() != nil {
		return wire.StateFailed
	}
	return current.State
}

// getReportedState returns the state that operators see. A member of a removed group reports wire.StateRetired, but
// still answers, so that a coordinator with an old directory learns the new placements from it (R9).
func (n *Node) getReportedState(current *replica.Snapshot) wire.State {
	switch state := n.getState(current); {
	case state == wire.StateSealed && (n.restart.isPending.Load() || len(current.Metadata.AdoptedRegisters) > 0):
		return wire.StateRecovering // Its records or its directory can still change.
	case state != wire.StateSealed && current.Group.State == directory.GroupRemoved:
		return wire.StateRetired
	default:
		return state
	}
}

// Status describes the node. It omits the secret.
func (n *Node) Status() wire.NodeStatus { return n.buildStatus(n.Snapshot()) }

func (n *Node) buildStatus(current *replica.Snapshot) wire.NodeStatus {
	store := n.replica.Store
	stats := store.Stats()
	queryFrameCount, queryCount := n.countQueries()
	status := wire.NodeStatus{
		Member: n.replica.Member, Target: current.Target, NodeID: current.Metadata.NodeID,
		State: n.getReportedState(current), Supervisor: n.config.Supervisor,
		Version: n.config.Version, StartID: n.startID,
		IsTrusted: current.IsTrusted, Incarnation: current.Metadata.Incarnation,
		HasData:       n.hasData(),
		GroupManifest: current.Metadata.Group, Failure: n.describeFailure(),
		ReplacedAddress: current.Metadata.ReplacedAddress, ReplacedHost: current.Metadata.ReplacedHost,
		RelayPort: n.config.Relay.Port, Seal: current.Metadata.Seal, SupportsRebuild: true, SupportsExpiry: true,

		IsNearLimit: store.IsNearLimit(), RecordCount: stats.RecordCount, TombstoneCount: stats.TombstoneCount,
		MemoryBytes: stats.MemoryBytes, MirrorBytes: n.countMirrorBytes(), DiskBytes: stats.DiskBytes,
		FreeMemoryBytes: stats.FreeMemoryBytes, FreeDiskBytes: stats.FreeDiskBytes,
		SyncP99: stats.SyncP99, SyncTotal: stats.SyncTotal,
		CommitCount: stats.CommitCount, CommittedRecordCount: stats.CommittedRecordCount,
		QueryFrameCount: queryFrameCount, QueryCount: queryCount,
		StoreFrameCount: n.storeFrameCount.Load(), StoreCount: n.storeCount.Load(),
		RefusalCount: n.refusalCount.Load(), QueueDropCount: n.queueDropCount.Load(),
		RepairedRecordCount:     n.repairedRecordCount.Load(),
		ReclaimedTombstoneCount: stats.ReclaimedTombstoneCount, ReclamationCycleCount: n.reclamation.cycleCount.Load(),
		RecordBytes: store.Table().Stats().RecordBytes, RecoveryReceivedBytes: n.recoveryReceivedBytes.Load(),
		ExpiringCount:    store.Table().Stats().ExpiringCount,
		ClockSamples:     n.clocks.listSamples(n.config.Runtime.Now()),
		RecoveryProgress: 1 + n.replica.CountPeerCommits(), MaxMemoryBytes: n.config.Storage.MaxMemoryBytes,
	}
	if store.Damage() != nil {
		status.RecoveryProgress += stats.CommittedRecordCount // Step 4 of R16 copies every record.
	}
	status.IsSpare = n.config.IsSpare && (current.State == wire.StateUninitialized || current.Metadata.IsSpare)
	status.Spares, status.Copy = n.spares.listReports(n.config.Runtime.Now()), n.describeCopy(current)
	if current.Metadata.IsCopying { // Every command may treat it as an empty node.
		status.Target, status.GroupManifest, status.HasData = wire.Target{}, directory.GroupManifest{}, false
	} else if current.Directory != nil {
		status.HighestFloor = current.Directory.GetHighestFloor()
		ancestry := current.Metadata.Manifest.Ancestry
		status.Origin, status.Ballot = ancestry.Origin, ancestry.Ballot
		now := platform.ReadUnixMicroseconds(n.config.Runtime)
		status.IsReplacementSuspended = current.Directory.GetSuspensionEnd(now) != 0
	}
	status.ServingMemberCount, status.UnusableMemberCount = n.countMembers(status.State, status.Failure)
	return status
}

// hasData reports whether the disk has belonged to a group.
func (n *Node) hasData() bool {
	stats := n.replica.Store.Table().Stats()
	return n.replica.GetSegmentOwner() != wire.Target{} || stats.RecordCount+stats.TombstoneCount > 0
}

// countMembers returns the member counts of the status of a node that has state and failure.
func (n *Node) countMembers(state wire.State, failure string) (servingCount, unusableCount int) {
	var tolerance wire.Tolerance
	tolerance.AddMember(state, failure)
	if state == wire.StateServing {
		servingCount++
	}
	for memberIndex := range n.peers {
		if peer := &n.peers[memberIndex]; peer.isServing(n.config.Runtime.Now()) {
			tolerance.AddMember(wire.StateServing, *peer.failure.Load())
			servingCount++
		}
	}
	return servingCount, servingCount - quorum.Size - tolerance.CountToleratedFailures()
}

// CheckLive returns the storage failure after which only a restart makes the node serve again (R21), or nil.
func (n *Node) CheckLive() error { return n.replica.Store.Err() }

// CheckReady returns the reason why the node cannot count in a quorum, or nil. An unused spare is ready too.
func (n *Node) CheckReady() error {
	state, failure := n.getReportedState(n.Snapshot()), n.getFailure()
	switch {
	case state == wire.StateServing && (failure == nil || errors.Is(failure, register.ErrNoSpace)):
		return nil // A full node serves everything but growth.
	case state == wire.StateUninitialized && n.config.IsSpare && failure == nil:
		return nil
	case failure == nil:
		return fmt.Errorf("node is %s", state)
	case state == wire.StateServing:
		return fmt.Errorf("storage is waiting for a resource: %w", failure)
	}
	return fmt.Errorf("node is %s: %w", state, failure)
}

// getFailure returns the permanent failure of the storage, or else its current lack of a resource, or nil.
// Every heartbeat calls it, so no refusal expires unobserved.
func (n *Node) getFailure() error {
	return cmp.Or(n.replica.Store.Err(), n.repair.refusal.observeShortage(n.replica.Store.Shortage()))
}

// describeFailure returns the wire.NodeStatus.Failure of the node.
func (n *Node) describeFailure() string {
	if err := n.getFailure(); err != nil {
		return err.Error()
	}
	return ""
}
