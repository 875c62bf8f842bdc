// Package coordinator schedules the operations of package abd on the members of a cluster. It has no durable state.
// docs/internals/coordinator.md describes its parts, and which members get each request.
//
// Submit hands a whole call to one event loop, which keeps a queue for each group. A flush sends all queues together.
// The groups whose members are on the same five hosts form a host set, and share one batch per phase, with a section
// for each group. The relay of each host gets that batch in one frame. Replies move the operations to their next phase,
// and the calls that have ended are completed together.
package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Config configures a Coordinator.
type Config struct {
	Runtime platform.Runtime
	Network platform.Network
	Seeds   []string
	// Zone makes queries take values from a member in that zone.
	Zone string
	// Timeout bounds a call without a deadline.
	Timeout time.Duration
	// BatchInterval is the least time between two batches of new operations for a group. Zero adapts it to the load.
	BatchInterval time.Duration
	// MinLoopCount is the number of event loops without load. It is at least 1.
	MinLoopCount int
	// FirstLoop, if set, runs the first event loop in place of Runtime.
	FirstLoop platform.Task
	// MinRelayedGroupCount is the number of groups in the cluster from which relays are used, and queries go to all
	// members. The default is 5.
	MinRelayedGroupCount int
	// MinNarrowOperationCount is the size of a batch from which three hosts suffice for such a query.
	// The default is 64.
	MinNarrowOperationCount int
	// IsBackground sets wire.FlagBulk on every store, so that nodes commit it at a lower priority and leave it out of
	// wire.TransferReply.StoreDelay.
	IsBackground bool
	// HasAdmissionControl declares that the caller bounds its pending calls, and keeps any further backlog itself. The
	// queue of a group then has no limit while that group answers, and is served oldest first until a call times out.
	HasAdmissionControl bool
	// Pacing defaults to pacing.DefaultParameters.
	Pacing pacing.Parameters
	// Logger, if set, gets a record when a member becomes slow or recovers.
	Logger *slog.Logger
}

// Coordinator runs operations. It is safe for concurrent use.
type Coordinator struct {
	config Config
	client *cluster.Client
	hasher register.Hasher
	routes atomic.Pointer[routingTable]
	// The first activeLoopCount of loops get new calls.
	loops           [maxLoopCount]*loop
	activeLoopCount atomic.Uint32
	refusedCount    atomic.Uint64
	knownRoutes     atomic.Pointer[knownRoutes]
	closeSignal     platform.Signal
}

// Connect reads the directory from one of config.Seeds.
func Connect(ctx context.Context, config Config) (*Coordinator, error) {
	pool := rpc.NewPool(config.Runtime, config.Network)
	client, err := cluster.Connect(ctx, pool, config.Seeds)
	if err != nil {
		pool.Close()
		return nil, err
	}
	return New(client, config), nil
}

// New returns a Coordinator that owns client, which uses config.Runtime and config.Network.
func New(client *cluster.Client, config Config) *Coordinator {
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.MinRelayedGroupCount = cmp.Or(config.MinRelayedGroupCount, defaultMinRelayedGroupCount)
	config.MinNarrowOperationCount = cmp.Or(config.MinNarrowOperationCount, defaultMinNarrowOperationCount)
	config.Pacing = cmp.Or(config.Pacing, pacing.DefaultParameters)
	config.MinLoopCount = min(max(config.MinLoopCount, 1), maxLoopCount)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Coordinator{config: config, client: client, hasher: client.Directory().Manifest.Hasher}
	c.closeSignal = config.Runtime.NewSignal()
	c.routes.Store(new(routingTable).update(client.Directory()))
	c.activeLoopCount.Store(uint32(config.MinLoopCount))
	for index := range c.loops {
		c.loops[index] = newLoop(c, index)
	}
	client.OnChange = c.updateRoutes
	client.SetFollowing(true)
	return c
}

// Cluster returns the cached directory and the connections for control calls.
func (c *Coordinator) Cluster() *cluster.Client { return c.client }

// Hasher returns the hash function of the names of the cluster.
func (c *Coordinator) Hasher() register.Hasher { return c.hasher }

// CheckCapacity refuses operationCount operations if Submit would refuse them whatever their names. It costs nothing
// per operation, so a caller that uses it before it builds a large Call keeps overload from reducing goodput.
func (c *Coordinator) CheckCapacity(operationCount int) error {
	for _, current := range c.loops[:c.activeLoopCount.Load()] {
		if !current.isFull.Load() {
			return nil
		}
	}
	c.refusedCount.Add(uint64(operationCount))
	return errQueueFull
}

// Submit starts the operations of call. It never waits for the network.
func (c *Coordinator) Submit(call *Call) {
	if !c.startCall(call) {
		call.Done()
	}
}

// startCall returns false, with the error of each operation set, if no operation could start.
func (c *Coordinator) startCall(call *Call) bool {
	call.submitTime, call.loop, call.Trace = c.config.Runtime.Now(), nil, Trace{}
	if call.isCanceled.Load() {
		call.isCanceled.Store(false)
	}
	if !c.startOperations(call.Operations) {
		return false
	}
	call.loop = c.selectLoop(&call.Operations[0])
	err := call.loop.inbox.submitCall(call)
	if err == nil {
		return true
	}
	for index := range call.Operations {
		if operation := &call.Operations[index]; operation.Err == nil {
			operation.Fail(err)
		}
	}
	return false
}

// startOperations reports whether any of operations is valid.
func (c *Coordinator) startOperations(operations []Operation) (hasValidOperation bool) {
	var wallClock uint64
	for index := range operations {
		if index+prefetchLength < len(operations) {
			prefetch.String(operations[index+prefetchLength].Name)
		}
		operation := &operations[index]
		if wallClock == 0 && !operation.Kind.IsRead() { // Only a write uses its time of invocation.
			wallClock = platform.ReadUnixMicroseconds(c.config.Runtime)
		}
		if operation.Start(wallClock, c.hasher) == abd.ActionSend {
			hasValidOperation = true
		}
	}
	return hasValidOperation
}

func (c *Coordinator) selectLoop(operation *Operation) *loop {
	return c.loops[uint32(operation.Hash())%c.activeLoopCount.Load()]
}

// Cancel ends the remaining operations of call at once, as if its deadline had passed. The caller must not submit call
// again before Cancel returns.
func (c *Coordinator) Cancel(call *Call) {
	if owner := call.loop; owner != nil && !call.isCanceled.Swap(true) {
		owner.inbox.postEvent(func() { owner.admitter.cancelCall(call) })
	}
}

// Close fails the current and all later operations with register.ErrClosed.
func (c *Coordinator) Close() {
	c.client.Pool.Close()
	c.closeSignal.Notify()
	for _, current := range c.loops {
		current.inbox.close()
	}
}
