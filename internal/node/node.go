// Package node answers the requests that reach one member, and runs its lifecycle and background tasks.
package node

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/network/relay"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/recovery"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/subscription"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
)

// Config configures a Node.
type Config struct {
	Runtime     platform.Runtime
	Network     platform.Network
	Storage     storage.Options
	Relay       RelayConfig
	Reclamation ReclamationConfig
	// Address is the address at which other processes reach the node.
	Address, Zone, Host string
	// Seeds are nodes of any group, through which the node finds peers whose recorded addresses no longer answer.
	Seeds []string
	// Version is the release that Status reports.
	Version string
	// Supervisor is the nodes command that Status reports.
	Supervisor wire.Supervisor
	// RecoveryGracePeriod defaults to recovery.DefaultGracePeriod.
	RecoveryGracePeriod time.Duration
	Logger              *slog.Logger
	// CollectGarbage, if set, lets a Process free the table of one Node before it replays that of the next.
	CollectGarbage func()

	// onRestart is set by Start, and reports a restartState.
	onRestart func()
}

// Node is one member. It implements platform.Handler.
type Node struct {
	config  Config
	startID uint64
	replica *replica.Replica
	pool    *rpc.Pool
	link    *relay.Link
	// mirror is nil without a relay.
	mirror        *mirror.Writer
	subscriptions *subscription.Service

	// changes carries requests to the lifecycle task, and also wakes it when the state changes.
	changes            *platform.Inbox[pendingChange]
	pendingChangeCount atomic.Int32
	restart            restartState
	lifecycleEnded     platform.Signal
	closeSignal        platform.Signal
	isDraining         atomic.Bool
	isClosed           atomic.Bool
	// isReachable is recovery.Config.IsReachable.
	isReachable         atomic.Bool
	pendingForwardCount atomic.Int32
	hostNodeCount       atomic.Pointer[hostNodeCount]

	peers       [quorum.MemberCount]peerState
	repair      repairState
	reclamation reclamationState
	expiry      clientTask
	clocks      clockSampler
	hotNames    hotNameSampler
	// finishedStores holds the stores of the current commit. It belongs to the commit task.
	finishedStores []*pendingStore

	discovery             discoveryState
	storeLatency          latencyMeter
	recoveryReceivedBytes atomic.Uint64

	heldReplies heldReplies

	queryFrameCount, queryCount, storeFrameCount, storeCount atomic.Uint64
	refusalCount, queueDropCount, repairedRecordCount        atomic.Uint64
}

// Open replays the data directory and starts recovery in the background.
func Open(config Config) (*Node, error) {
	if err := (directory.Member{Address: config.Address, Zone: config.Zone, Host: config.Host}).Validate(); err != nil {
		return nil, err
	}
	config.RecoveryGracePeriod = cmp.Or(config.RecoveryGracePeriod, recovery.DefaultGracePeriod)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.onRestart == nil {
		config.onRestart = func() {}
	}
	runtime := config.Runtime
	n := &Node{
		config: config, startID: max(runtime.Random(), 1), pool: rpc.NewPool(runtime, config.Network),
		changes:        platform.NewInbox[pendingChange](runtime),
		lifecycleEnded: runtime.NewSignal(), closeSignal: runtime.NewSignal(),
	}
	n.discovery.seeds = make([]seedState, len(config.Seeds))
	n.pool.IdleTimeout, n.pool.OnRebuilt = peerIdleTimeout, n.handleSuccessor
	n.heldReplies.runtime = runtime
	n.openMirror()
	n.link, n.subscriptions = n.newRelayLink(), subscription.NewService(runtime, n.checkServing)
	config.Storage.Logger, config.Storage.AfterCallbacks = config.Logger, n.finishCommit
	config.Storage.CountHostNodes = n.countHostNodes
	if config.Relay.Address != "" && config.Relay.Events != nil {
		config.Storage.HostLog.Memory, config.Storage.HostLog.RequestCycle = config.Relay.Memory, n.link.RequestCycle
	}
	var err error
	n.replica, err = replica.Open(replica.Config{
		Runtime: runtime, Storage: config.Storage, Logger: config.Logger, OnStateChange: n.handleStateChange,
		Member: directory.Member{Address: config.Address, Zone: config.Zone, Host: config.Host},
		Mirror: n.mirror,
	})
	if err != nil {
		n.closeMirror()
		return nil, err
	}
	n.subscriptions.SetReplica(n.replica)
	if stored := n.replica.Directory(); stored != nil {
		n.discovery.startDigest = stored.Digest()
	}
	n.hotNames.countdown.Store(meanSampleGap)
	n.hotNames.collect = n.collectRelaySamples
	n.hotNames.rotate(runtime.Now())
	runtime.Go(n.runLifecycle)
	runtime.Go(n.runMaintenance)
	if config.Relay.Address != "" {
		runtime.Go(n.link.Run)
	}
	return n, nil
}

func (n *Node) handleStateChange() {
	n.changes.Wake()
	n.link.AnnounceIdentity()
	n.subscriptions.CheckSnapshot()
}

// finishCommit follows the callbacks of each commit.
func (n *Node) finishCommit() {
	n.flushStoreReplies()
	n.subscriptions.CheckSnapshot()
}

// Drain makes the node refuse further queries and stores, and waits for the accepted ones to be answered.
func (n *Node) Drain() {
	n.isDraining.Store(true)
	n.closeMirror()
	n.replica.Store.StopRetries()
	// These empty commits follow the bulk and the other requests. If they fail, nothing is left to answer.
	_ = n.replica.CommitFromPeer(nil)
	_ = n.replica.Commit(nil, n.flushStoreReplies)
}

// Close stops the node and releases its data directory.
func (n *Node) Close() error {
	if n.isClosed.Swap(true) {
		return nil
	}
	n.isDraining.Store(true)
	n.closeMirror()
	n.replica.Store.StopRetries()
	n.subscriptions.Close()
	n.closeSignal.Notify()
	n.changes.Wake()
	n.pool.Close()
	n.reclamation.stop()
	n.expiry.stop()
	n.link.Close()
	n.lifecycleEnded.Wait(platform.NoTimeout)
	return n.replica.Store.Close()
}

// Snapshot returns the node's identity and directory.
func (n *Node) Snapshot() *replica.Snapshot { return n.replica.Snapshot() }
