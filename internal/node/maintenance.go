package node

import (
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// gossipSchedule belongs to the maintenance task.
type gossipSchedule struct {
	directoryDigest   uint64
	interval, dueTime time.Duration
}

// advance reports whether a sync is due, and if so schedules the next.
func (s *gossipSchedule) advance(runtime platform.Runtime, directoryDigest uint64) (isDue bool) {
	now := runtime.Now()
	if directoryDigest != s.directoryDigest {
		s.directoryDigest, s.interval = directoryDigest, minGossipInterval
		s.dueTime = min(s.dueTime, now+platform.AddJitter(runtime, s.interval))
	}
	if isDue = now >= s.dueTime; isDue {
		s.dueTime = now + platform.AddJitter(runtime, s.interval)
		s.interval = min(2*s.interval, maxGossipInterval)
	}
	return isDue
}

// runMaintenance starts the periodic tasks. A node talks to its four peers, to the next group and to one other node at
// a time, so its background traffic does not grow with the cluster.
func (n *Node) runMaintenance() {
	runtime := n.config.Runtime
	var isGossiping, isFreeing atomic.Bool
	var wasRecovering bool
	var monitor groupMonitor
	schedule := gossipSchedule{interval: minGossipInterval}
	schedule.dueTime = runtime.Now() + platform.AddJitter(runtime, minGossipInterval)
	for isDue := n.waitForRandomPhase(); isDue; isDue = n.waitForMaintenance() {
		current, now := n.Snapshot(), runtime.Now()
		n.hotNames.rotate(now)
		n.replica.LimitMirror()
		n.repair.stores.recordCount(n.storeCount.Load())
		_, queryCount := n.countQueries()
		n.repair.queries.recordCount(queryCount)
		n.replica.PaceDrops(n.repair.stores.getRate()+n.repair.queries.getRate() > 0)
		if err := n.replica.Store.Err(); err != nil {
			n.config.Logger.Error("node has failed and must be restarted", "error", err)
			return
		}
		isRecovering := current.State == wire.StateRecovering
		if current.State == wire.StateUninitialized || current.State == wire.StateSealed ||
			(isRecovering && current.NeedsCommand) {
			continue
		}
		if isRecovering {
			n.startAnnouncements()
		} else {
			n.startHeartbeats(current, now)
			n.clocks.takeSample(runtime, current.Target.MemberIndex)
			n.startTask(&n.reclamation.isRunning, "reclamation", n.reclaimIfDue)
		}
		if current.State == wire.StateServing && n.replica.Store.Table().Stats().ExpiringCount > 0 {
			n.startTask(&n.expiry.isRunning, "expiry", n.runExpiry)
		}
		if current.State == wire.StateServing && n.replica.RetainsVoidRecords() {
			n.startTask(&isFreeing, "free void records", n.freeVoidRecords)
		}
		if wasRecovering && !isRecovering && current.Directory.Digest() != n.discovery.startDigest {
			n.startSeedCalls("gossip", n.syncDirectory) // Clients and other groups learn new addresses from the seeds.
		}
		wasRecovering = isRecovering
		n.monitorNextGroup(&monitor, current)
		if schedule.advance(runtime, current.Directory.Digest()) {
			n.startTask(&isGossiping, "gossip", n.gossipDirectory)
		}
	}
}

// waitForMaintenance returns false after Close.
func (n *Node) waitForMaintenance() (isDue bool) {
	runtime := n.config.Runtime
	startTime := runtime.Now()
	if n.closeSignal.Wait(heartbeatInterval) {
		return false
	}
	wasPaused := runtime.Now()-startTime > maxHeartbeatGap
	return !wasPaused || n.waitForRandomPhase()
}

// waitForRandomPhase follows a start or a pause. Nodes that start or resume together would otherwise run their periodic
// tasks at the same instant from then on. It returns false after Close.
func (n *Node) waitForRandomPhase() (isDue bool) {
	return !n.closeSignal.Wait(time.Duration(n.config.Runtime.Random() % uint64(heartbeatInterval)))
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
