package node

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	heartbeatInterval = time.Second
	// idleHeartbeatInterval applies to two members that agreed at their last heartbeat and have not changed since.
	idleHeartbeatInterval = 4 * heartbeatInterval
	// servingTimeout is the age at which a peer's last heartbeat no longer counts in the node's status.
	servingTimeout = idleHeartbeatInterval + 2*heartbeatInterval
	// peerIdleTimeout keeps a connection while the peer sends the heartbeats, because either member may send the first
	// one after a change.
	peerIdleTimeout = time.Minute
	busyQueryCount  = 1000
	// The mean time between a node's directory syncs with one random node of another group is minGossipInterval after
	// its directory changes, and doubles with each sync up to maxGossipInterval.
	minGossipInterval = 4 * time.Second
	maxGossipInterval = time.Minute
)

// replicaSummary identifies everything that a peer can learn from a heartbeat.
type replicaSummary struct {
	snapshot    *replica.Snapshot
	progress    wire.Progress
	tableDigest uint64
}

// peerState is what a node knows of another member of its group. Times are on the monotonic clock.
type peerState struct {
	isProbing atomic.Bool
	// heartbeatAt is the time of the last heartbeat in either direction. One carries the progress of both members.
	heartbeatAt atomic.Int64
	servedAt    atomic.Int64
	// agreed is this node's summary at that heartbeat, or nil if it failed or showed a difference.
	agreed atomic.Pointer[replicaSummary]
}

func (p *peerState) isHeartbeatDue(summary replicaSummary, now time.Duration) bool {
	interval := heartbeatInterval
	if agreed := p.agreed.Load(); agreed != nil {
		if *agreed != summary {
			return true // The peer may be silent for idleHeartbeatInterval, even if its last heartbeat has just arrived.
		}
		interval = idleHeartbeatInterval
	}
	return now-time.Duration(p.heartbeatAt.Load()) >= interval
}

// gossipSchedule belongs to the maintenance task.
type gossipSchedule struct {
	directoryDigest uint64
	interval, dueAt time.Duration
}

// advance reports whether a sync is due, and if so schedules the next.
func (s *gossipSchedule) advance(runtime platform.Runtime, directoryDigest uint64) (isDue bool) {
	now := runtime.Now()
	if directoryDigest != s.directoryDigest {
		s.directoryDigest, s.interval = directoryDigest, minGossipInterval
		s.dueAt = min(s.dueAt, now+platform.AddJitter(runtime, s.interval))
	}
	if isDue = now >= s.dueAt; isDue {
		s.dueAt = now + platform.AddJitter(runtime, s.interval)
		s.interval = min(2*s.interval, maxGossipInterval)
	}
	return isDue
}

// runMaintenance starts the periodic tasks. A node talks to its four peers and to one other node at a time, so its
// background traffic does not grow with the cluster.
func (n *Node) runMaintenance() {
	runtime := n.config.Runtime
	var isGossiping atomic.Bool
	var previousQueryCount uint64
	schedule := gossipSchedule{interval: minGossipInterval, dueAt: runtime.Now() + platform.AddJitter(runtime, minGossipInterval)}
	for !n.closeSignal.Wait(heartbeatInterval) {
		current, now := n.Snapshot(), runtime.Now()
		n.hotNames.rotate(now)
		n.isBusy.Store(n.queryCount.Load()-previousQueryCount >= busyQueryCount)
		previousQueryCount = n.queryCount.Load()
		if err := n.replica.Store.Err(); err != nil {
			n.config.Logger.Error("node has failed and must be restarted", "error", err)
			return
		}
		if current.State == wire.StateUninitialized {
			continue
		}
		summary := n.summarizeReplica(current)
		for memberIndex := range n.peers {
			peer := &n.peers[memberIndex]
			if peer.isHeartbeatDue(summary, now) && memberIndex != current.Target.MemberIndex && current.State != wire.StateRecovering {
				peer.heartbeatAt.Store(int64(now))
				n.startTask(&peer.isProbing, "heartbeat", func() error { return n.sendHeartbeat(memberIndex) })
			}
		}
		if schedule.advance(runtime, current.Directory.Digest()) {
			n.startTask(&isGossiping, "gossip", n.gossip)
		}
	}
}

// startTask runs task in the background, unless isRunning shows that its previous run has not ended.
func (n *Node) startTask(isRunning *atomic.Bool, name string, task func() error) {
	if isRunning.Swap(true) {
		return
	}
	n.config.Runtime.Go(func() {
		defer isRunning.Store(false)
		if err := task(); err != nil {
			n.config.Logger.Debug("background task failed", "task", name, "error", err)
		}
	})
}

func (n *Node) getPeerEndpoint(memberIndex int) rpc.Endpoint {
	current := n.Snapshot()
	return n.pool.GetMemberEndpoint(current.Directory, current.Target.Group, memberIndex)
}

func (n *Node) summarizeReplica(current *replica.Snapshot) replicaSummary {
	return replicaSummary{snapshot: current, progress: n.replica.GetProgress(), tableDigest: n.getTableDigest()}
}

// sendHeartbeat exchanges progress (R18) and directory changes with a peer, or invites it if it is empty (R20).
func (n *Node) sendHeartbeat(memberIndex int) error {
	current, endpoint := n.Snapshot(), n.getPeerEndpoint(memberIndex)
	summary, request := n.summarizeReplica(current), wire.ProbeRequest{MemberIndex: current.Target.MemberIndex}
	if current.State == wire.StateServing {
		request.Progress, request.TableDigest = summary.progress, summary.tableDigest
	}
	n.peers[memberIndex].agreed.Store(nil)
	reply, err := rpc.Call(endpoint, wire.Probe, request, nil)
	if errors.Is(err, wire.StatusUninitialized) && current.State == wire.StateServing && current.Group.State != directory.GroupRemoved {
		invitation := wire.JoinRequest{Group: current.Metadata.Group, MemberIndex: memberIndex, Secret: current.Metadata.Secret}
		_, err = rpc.Call(rpc.Endpoint{Peer: endpoint.Peer}, wire.Join, invitation, wire.EncodeDirectory(n.replica.Directory()))
		return err
	} else if err != nil {
		return err
	}
	isPeerServing := reply.Message.State == wire.StateServing
	if isPeerServing {
		n.observePeer(memberIndex, reply.Message.Progress, reply.Message.TableDigest)
	}
	if reply.Message.DirectoryDigest != current.Directory.Digest() || reply.Stamp.View != current.Stamp.View {
		_, err = rpc.SyncDirectory(endpoint, n.replica)
	} else if isPeerServing && current.State == wire.StateServing && reply.Message.TableDigest == summary.tableDigest {
		n.peers[memberIndex].agreed.Store(&summary)
	}
	return err
}

// observePeer processes the heartbeat of a serving peer.
func (n *Node) observePeer(memberIndex int, progress wire.Progress, tableDigest uint64) {
	n.peers[memberIndex].servedAt.Store(int64(n.config.Runtime.Now()))
	n.replica.ObserveProgress(memberIndex, progress)
	if tableDigest != n.getTableDigest() {
		n.startTask(&n.repair.isRunning, "repair", func() error { return n.repairFrom(memberIndex) })
	}
}

func (n *Node) countServingPeers() (count int) {
	for memberIndex := range n.peers {
		if servedAt := time.Duration(n.peers[memberIndex].servedAt.Load()); servedAt != 0 && n.config.Runtime.Now()-servedAt < servingTimeout {
			count++
		}
	}
	return count
}

// gossip syncs the directory with a random member of another group, over a connection that it does not keep.
func (n *Node) gossip() error {
	current, runtime := n.Snapshot(), n.config.Runtime
	address, exists := current.Directory.SelectAddress(runtime.Random(), current.Target.Group)
	if !exists {
		return nil
	}
	peer := rpc.NewPeer(runtime, n.config.Network, address, nil)
	defer peer.Close()
	_, err := rpc.SyncDirectory(rpc.Endpoint{Peer: peer, Target: wire.Target{Cluster: current.Target.Cluster}}, n.replica)
	return err
}
