package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// groupMonitorInterval is the time between two exchanges with the next group. group recover waits for two of them.
const groupMonitorInterval = 2 * heartbeatInterval

// groupMonitor is the state of monitorNextGroup. Its plain fields belong to the maintenance task.
type groupMonitor struct {
	// nextGroup is the result of findNextGroup for the directory with directoryDigest.
	nextGroup       directory.GroupID
	directoryDigest uint64
	dueTime         time.Duration
	isCalling       [quorum.MemberCount]atomic.Bool
	// isOverdue is set from a call of the member with this node's index until it replies that it serves.
	isOverdue atomic.Bool
}

// monitorNextGroup exchanges the directory with one member of the next group in the background, or with all five while
// that one does not serve. Disks that missed a move, even to a group that they do not know, thus learn of it before
// group recover rebuilds the cluster without that group (R19).
func (n *Node) monitorNextGroup(monitor *groupMonitor, current *replica.Snapshot) {
	if digest := current.Directory.Digest(); digest != monitor.directoryDigest {
		monitor.nextGroup, monitor.directoryDigest = findNextGroup(current), digest
	}
	now := n.config.Runtime.Now()
	if monitor.nextGroup == 0 || current.State == wire.StateRetired || now < monitor.dueTime {
		return
	}
	monitor.dueTime = now + groupMonitorInterval
	callsAll := monitor.isOverdue.Swap(true)
	for memberIndex, address := range current.Directory.GetGroup(monitor.nextGroup).Addresses() {
		hasOwnIndex := memberIndex == current.Target.MemberIndex
		if !hasOwnIndex && !callsAll {
			continue
		}
		n.startTask(&monitor.isCalling[memberIndex], "monitor next group", func() error {
			endpoint := rpc.Endpoint{
				Peer: n.pool.GetPeer(address), Target: wire.Target{Cluster: current.Target.Cluster},
			}
			reply, err := rpc.SyncDirectory(endpoint, n.replica)
			if hasOwnIndex && err == nil && reply.Message.State == wire.StateServing {
				monitor.isOverdue.Store(false)
			}
			return err
		})
	}
}

// findNextGroup returns the live group that follows the node's own in the cyclic order of their IDs. It returns 0 if
// there is none, or if no shard has ever moved.
func findNextGroup(current *replica.Snapshot) directory.GroupID {
	hasMove := slices.ContainsFunc(current.Directory.Registers(), func(entry directory.Register) bool {
		return entry.Key.Kind == directory.KindOwner || entry.Key.Kind == directory.KindTarget
	})
	if !hasMove {
		return 0
	}
	groups := current.Directory.ListLiveGroups()
	index, isLive := slices.BinarySearch(groups, current.Target.Group)
	if !isLive || len(groups) == 1 {
		return 0
	}
	return groups[(index+1)%len(groups)]
}
