package node

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// replicaSummary identifies everything that a peer can learn from a heartbeat.
type replicaSummary struct {
	snapshot    *replica.Snapshot
	progress    wire.Progress
	tableDigest uint64
}

// peerState is what a node knows of another member of its group. Times are on the monotonic clock.
type peerState struct {
	isProbing, isAnnouncing, hasAnnouncementFailed atomic.Bool
	// lastHeartbeatTime is the time of the last heartbeat in either direction. A heartbeat and its reply carry the
	// progress of both members.
	lastHeartbeatTime atomic.Int64
	lastServingTime   atomic.Int64
	// failure is the wire.NodeStatus.Failure of the peer at lastServingTime.
	failure atomic.Pointer[string]
	// agreed is this node's summary at that heartbeat, or nil if it failed or showed a difference.
	agreed atomic.Pointer[replicaSummary]
	// silenceStartTime is the time of the first heartbeat that this node has sent since their latest contact, or zero.
	// Silence does not count from the contact itself, because idle members have none for longer than a grace period.
	silenceStartTime atomic.Int64
	hasContact       atomic.Bool
	// unanswered is nil unless the latest heartbeat has failed. Spares decide by it. Unlike silenceStartTime, it
	// ignores the probes of nodes that do not serve. Otherwise:
	//  1. A is replaced by A2, and then returns. It is retired, but keeps probing its former peers.
	//  2. A2 dies. The peers take the probes of A for contact with that member, so no spare replaces A2.
	unanswered atomic.Pointer[unansweredHeartbeat]
}

// unansweredHeartbeat is the first of the consecutive heartbeats that one incarnation of a peer has not answered.
type unansweredHeartbeat struct {
	incarnation register.Tag
	sendTime    time.Duration
}

// recordHeartbeatResult notes the error of a heartbeat that was sent to incarnation at sendTime.
func (p *peerState) recordHeartbeatResult(err error, incarnation register.Tag, sendTime time.Duration) {
	if first := p.unanswered.Load(); err == nil {
		p.unanswered.Store(nil)
	} else if first == nil || first.incarnation != incarnation {
		p.unanswered.Store(&unansweredHeartbeat{incarnation, sendTime})
	}
}

// getUnansweredDuration returns the time for which incarnation of the peer has answered no heartbeat (R35).
func (p *peerState) getUnansweredDuration(incarnation register.Tag, now time.Duration) time.Duration {
	if first := p.unanswered.Load(); first != nil && first.incarnation == incarnation {
		return now - first.sendTime
	}
	return 0
}

// recordContact notes a probe or a probe reply from the peer.
func (p *peerState) recordContact() {
	p.silenceStartTime.Store(0)
	p.hasContact.Store(true)
}

// getPeerSilence returns what a recovering member needs to know about the liveness of the others (R17).
func (n *Node) getPeerSilence() (silence [quorum.MemberCount]wire.Silence) {
	for memberIndex := range n.peers {
		peer := &n.peers[memberIndex]
		silence[memberIndex].HasContact = peer.hasContact.Load()
		if silenceStartTime := peer.silenceStartTime.Load(); silenceStartTime != 0 {
			silence[memberIndex].Duration = n.config.Runtime.Now() - time.Duration(silenceStartTime)
		}
	}
	return silence
}

func (p *peerState) isServing(now time.Duration) bool {
	lastServingTime := time.Duration(p.lastServingTime.Load())
	return lastServingTime != 0 && now-lastServingTime < servingTimeout
}

func (p *peerState) isHeartbeatDue(summary replicaSummary, now time.Duration) bool {
	interval := heartbeatInterval
	if agreed := p.agreed.Load(); agreed != nil {
		if *agreed != summary {
			// The peer may be silent for idleHeartbeatInterval, even if its last heartbeat has just arrived.
			return true
		}
		interval = idleHeartbeatInterval
	}
	return now-time.Duration(p.lastHeartbeatTime.Load()) >= interval
}

// startHeartbeats sends the heartbeats that are due in the background.
func (n *Node) startHeartbeats(current *replica.Snapshot, now time.Duration) {
	summary := n.summarizeReplica(current)
	for memberIndex := range n.peers {
		peer := &n.peers[memberIndex]
		if memberIndex != current.Target.MemberIndex && peer.isHeartbeatDue(summary, now) {
			peer.lastHeartbeatTime.Store(int64(now))
			n.startTask(&peer.isProbing, "heartbeat", func() error { return n.sendHeartbeatUntilAccepted(memberIndex) })
		}
	}
}

func (n *Node) getPeerEndpoint(memberIndex int) rpc.Endpoint {
	current := n.Snapshot()
	return n.pool.GetMemberEndpoint(current.Directory, current.Target.Group, memberIndex)
}

func (n *Node) summarizeReplica(current *replica.Snapshot) replicaSummary {
	return replicaSummary{snapshot: current, progress: n.replica.GetProgress(), tableDigest: n.getTableDigest()}
}

// sendHeartbeatUntilAccepted repeats a heartbeat while no process listens at the peer's address, for the first
// heartbeatInterval of its silence. A peer that restarts with an empty disk cannot begin its recovery until a heartbeat
// invites it. During a longer outage, the dials would take CPU time from the members that serve.
func (n *Node) sendHeartbeatUntilAccepted(memberIndex int) error {
	for {
		err := n.sendHeartbeat(memberIndex)
		if !errors.Is(err, platform.ErrConnectionRefused) || n.checkServing(n.Snapshot()) != nil ||
			n.getPeerSilence()[memberIndex].Duration > heartbeatInterval {
			return err
		}
		platform.Sleep(n.config.Runtime, platform.AddJitter(n.config.Runtime, refusedHeartbeatInterval))
	}
}

// sendHeartbeat exchanges progress (R18) and directory changes with a peer, or invites it if it is empty (R20).
func (n *Node) sendHeartbeat(memberIndex int) error {
	current, endpoint := n.Snapshot(), n.getPeerEndpoint(memberIndex)
	summary, request := n.summarizeReplica(current), wire.ProbeRequest{MemberIndex: current.Target.MemberIndex}
	if current.State == wire.StateServing {
		request.Progress, request.TableDigest = summary.progress, summary.tableDigest
		request.Failure = n.describeFailure()
		request.Clock = platform.ReadUnixMicroseconds(n.config.Runtime)
	}
	n.peers[memberIndex].agreed.Store(nil)
	sendTime := n.config.Runtime.Now()
	n.peers[memberIndex].silenceStartTime.CompareAndSwap(0, int64(sendTime))
	reply, err := rpc.Call(endpoint, wire.Probe, request, nil)
	n.peers[memberIndex].recordHeartbeatResult(err, current.Group.View[memberIndex], sendTime)
	hasPredecessor := len(current.Metadata.Manifest.Ancestry.Predecessors) > 0
	if errors.Is(err, wire.StatusUninitialized) || (hasPredecessor && errors.Is(err, wire.StatusWrongTarget)) {
		return n.invitePeer(endpoint)
	} else if err != nil {
		return err
	}
	n.peers[memberIndex].recordContact()
	n.clocks.recordReading(memberIndex, reply.Clock, n.config.Runtime.Now())
	isPeerServing := reply.Message.State == wire.StateServing
	if isPeerServing {
		n.observePeer(memberIndex, reply.Message.Progress, reply.Message.TableDigest, reply.Message.Failure)
	}
	if reply.Message.DirectoryDigest != current.Directory.Digest() || reply.Stamp.View != current.Stamp.View {
		_, err = rpc.SyncDirectory(endpoint, n.replica)
	} else if isPeerServing && current.State == wire.StateServing && reply.Message.TableDigest == summary.tableDigest {
		n.peers[memberIndex].agreed.Store(&summary)
	}
	return err
}

// invitePeer makes the node at the address of a member join as that member, if it is empty (R20) or has missed a
// rebuild (R19).
func (n *Node) invitePeer(endpoint rpc.Endpoint) error {
	current := n.Snapshot()
	if current.State != wire.StateServing || current.Group.State == directory.GroupRemoved {
		return nil
	}
	// A stale record of a host name can lead to an empty node that is meant for another group.
	invited := rpc.Endpoint{Peer: endpoint.Peer}
	status, err := rpc.Call(invited, wire.GetStatus, wire.Empty{}, nil)
	if err != nil {
		return err
	}
	if address := current.Group.Members[endpoint.Target.MemberIndex].Address; status.Message.Address != address {
		return fmt.Errorf("the node at %s advertises the address %s", address, status.Message.Address)
	}
	node, ancestry := status.Message, current.Metadata.Manifest.Ancestry
	if node.Cluster != 0 && (!ancestry.Succeeds(node.Cluster) || node.Seal.IsExcluded) {
		return fmt.Errorf("the node at %s is in cluster %v", node.Address, node.Cluster)
	}
	invitation := wire.JoinRequest{
		Group: current.Metadata.Group, MemberIndex: endpoint.Target.MemberIndex, Secret: current.Metadata.Secret,
		StartID: node.StartID,
	}
	payload := wire.EncodeDirectory(current.Directory)
	_, err = rpc.Call(invited, wire.Join, invitation, payload)
	return err
}

// observePeer processes the heartbeat of a serving peer.
func (n *Node) observePeer(memberIndex int, progress wire.Progress, tableDigest uint64, failure string) {
	n.peers[memberIndex].failure.Store(&failure)
	n.peers[memberIndex].unanswered.Store(nil)
	n.peers[memberIndex].lastServingTime.Store(int64(n.config.Runtime.Now()))
	n.replica.ObserveProgress(memberIndex, progress)
	if n.Snapshot().State != wire.StateServing {
		return
	}
	observationCount, _ := n.repair.refusal.startComparison()
	areTablesEqual := tableDigest == n.getTableDigest()
	n.repair.deferrals[memberIndex].recordHeartbeat(n.config.Runtime, tableDigest, areTablesEqual)
	if areTablesEqual {
		n.repair.refusal.recordMerge(memberIndex, observationCount)
	} else {
		n.scheduleRepair(memberIndex)
	}
}

// countServingPeers counts the serving peers whose member index is below endIndex.
func (n *Node) countServingPeers(endIndex int) (count int) {
	for memberIndex := range endIndex {
		if n.peers[memberIndex].isServing(n.config.Runtime.Now()) {
			count++
		}
	}
	return count
}
