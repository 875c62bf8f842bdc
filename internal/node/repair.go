package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replication"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// repairState is the state of the repair task, of which at most one runs.
type repairState struct {
	isRunning atomic.Bool
	// differingPeers is the quorum.Set of the peers whose heartbeats have shown another table since their last turn.
	differingPeers atomic.Uint32
	sampler        replication.Sampler
	refusal        refusalState
	// stores and queries follow the node's counts of clients' operations.
	stores, queries rateMeter
	deferrals       [quorum.MemberCount]repairDeferral
}

// rateMeter holds a count at the last two heartbeat intervals.
type rateMeter struct{ lastCount, previousCount atomic.Uint64 }

// recordCount is called once per heartbeat interval.
func (m *rateMeter) recordCount(count uint64) { m.previousCount.Store(m.lastCount.Swap(count)) }

// getRate returns the increase in the last heartbeat interval.
func (m *rateMeter) getRate() uint64 {
	previousCount := m.previousCount.Load()
	return m.lastCount.Load() - previousCount
}

// repairDeferral suspends the repair from one peer during and after a gap in their heartbeats, as when either has been
// stopped, paused or cut off. Many nodes return from such an outage together, and stores may overwrite what they have
// missed (journal/background-work.md).
type repairDeferral struct {
	mutex sync.Mutex
	// A heartbeat after heartbeatDeadline follows an outage, and sets endTime.
	heartbeatDeadline, endTime time.Duration
	// tableDigest is the peer's at the last heartbeat. isTableChanging reports that it differs from the previous one.
	tableDigest     uint64
	isTableChanging bool
}

func (d *repairDeferral) recordHeartbeat(runtime platform.Runtime, tableDigest uint64, areTablesEqual bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := runtime.Now()
	if now > d.heartbeatDeadline {
		d.endTime = now + minRepairDeferral + platform.AddJitter(runtime, heartbeatInterval)
	}
	d.heartbeatDeadline = now + maxHeartbeatGap
	if areTablesEqual {
		d.heartbeatDeadline = now + servingTimeout
	}
	d.tableDigest, d.isTableChanging = tableDigest, tableDigest != d.tableDigest
}

// isActive reports whether repair has to wait for a later heartbeat. Two idle members do not wait for endTime.
func (d *repairDeferral) isActive(now time.Duration, hasStores bool) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return now > d.heartbeatDeadline || (now < d.endTime && (hasStores || d.isTableChanging))
}

func (n *Node) getTableDigest() uint64 {
	records := n.replica.Store.Table()
	records.RLock()
	defer records.RUnlock()
	return records.Digest()
}

// scheduleRepair makes the repair task compare the table with that of a peer.
func (n *Node) scheduleRepair(memberIndex int) {
	n.repair.differingPeers.Or(uint32(quorum.SetOf(memberIndex)))
	n.startTask(&n.repair.isRunning, "repair", n.runRepair)
}

// runRepair visits the differing peers in turn. While the node receives stores, tables always differ, so it then
// visits one peer per repairSampleInterval. Otherwise it rests for as long as a visit took, which bounds the cost of a
// node that reaches its peers and no client.
func (n *Node) runRepair() error {
	runtime := n.config.Runtime
	for n.repair.differingPeers.Load() != 0 {
		for memberIndex := range quorum.MemberCount {
			member := uint32(quorum.SetOf(memberIndex))
			startTime, hasStores := runtime.Now(), n.hasRecentStores()
			if n.repair.differingPeers.And(^member)&member == 0 ||
				n.repair.deferrals[memberIndex].isActive(startTime, hasStores) {
				continue // The next heartbeat that shows a difference schedules the peer again.
			}
			switch err := n.repairFrom(memberIndex, hasStores); {
			case err != nil:
				n.config.Logger.Debug("repair failed", "member_index", memberIndex, "error", err)
			case hasStores:
				n.waitForNextSample()
			default:
				platform.Sleep(runtime, min(runtime.Now()-startTime, heartbeatInterval))
			}
		}
	}
	return nil
}

func (n *Node) hasRecentStores() bool {
	return n.storeCount.Load() != n.repair.stores.previousCount.Load()
}

// waitForNextSample returns after repairSampleInterval, or earlier if stores cease, as when the node is cut off.
func (n *Node) waitForNextSample() {
	runtime := n.config.Runtime
	for endTime := runtime.Now() + repairSampleInterval; runtime.Now() < endTime && n.hasRecentStores(); {
		platform.Sleep(runtime, heartbeatInterval)
	}
}

// repairFrom merges the newer records of a peer. A node that receives stores compares a sample first, and the whole
// table only if the sample shows that it is behind, or if it may still lack a record that it has refused.
func (n *Node) repairFrom(memberIndex int, hasStores bool) error {
	runtime, endpoint := n.config.Runtime, n.getPeerEndpoint(memberIndex)
	peer := replication.Peer{OnMerge: n.countRepairedRecords}
	peer.Call = func(request wire.TransferRequest, payload []byte) (reply rpc.Reply[wire.TransferReply], err error) {
		if err := n.checkServing(n.Snapshot()); err != nil {
			return reply, err
		}
		reply, err = rpc.Call(endpoint, wire.Transfer, request, payload)
		delay := max(reply.Message.StoreDelay, n.storeLatency.getExcess(runtime.Now()))
		if delay > 0 || n.hasRecentStores() {
			platform.Sleep(runtime, max(pacing.ComputeBackgroundPause(delay), minRepairPause))
		}
		return reply, err
	}
	observationCount, needsWholeTable := n.repair.refusal.startComparison()
	if hasStores && !needsWholeTable {
		if isBehind, err := n.repair.sampler.MergeSample(n.replica, peer); err != nil || !isBehind {
			return err
		}
	}
	err := replication.NewReceiver(n.replica).MergeTable(peer)
	if err == nil {
		n.repair.refusal.recordMerge(memberIndex, observationCount)
	}
	return err
}

func (n *Node) countRepairedRecords(records []byte) {
	for range register.Records(records) {
		n.repairedRecordCount.Add(1)
	}
}
