// Package coordinator runs register operations against the members of a cluster. It has no durable state.
//
// Submit routes each operation to a lane of its shard's group. A lane puts the pending operations of one phase into a
// batch, sends that as one frame per member, and moves each operation to its next phase when a quorum has replied.
package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// DefaultTimeout is the value of Config.Timeout if that is zero.
const DefaultTimeout = 2 * time.Second

// Config configures a Coordinator.
type Config struct {
	Runtime platform.Runtime
	Network platform.Network
	Seeds   []string
	// Zone makes queries prefer the members in that zone.
	Zone string
	// Timeout bounds a call without a deadline.
	Timeout time.Duration
	// BatchInterval is the time between two batches of new operations for a group. Zero adapts it to the load.
	BatchInterval time.Duration
	// ProcessorCount is the number of cores that the coordinator may use. Zero means runtime.GOMAXPROCS.
	ProcessorCount int
}

// Coordinator runs operations. It is safe for concurrent use.
type Coordinator struct {
	config   Config
	client   *cluster.Client
	writerID uint64
	routes   atomic.Pointer[routingTable]
	pacer    pacer

	lastSequence    atomic.Uint64
	refusedCount    atomic.Uint64
	activeCallCount atomic.Int64
	refreshedAt     atomic.Int64
	isClosed        atomic.Bool
}

// Connect reads the directory from one of config.Seeds.
func Connect(ctx context.Context, config Config) (*Coordinator, error) {
	if config.Timeout == 0 {
		config.Timeout = DefaultTimeout
	}
	pool := rpc.NewPool(config.Runtime, config.Network)
	client, err := cluster.Connect(ctx, pool, config.Seeds)
	if err != nil {
		pool.Close()
		return nil, err
	}
	c := &Coordinator{config: config, client: client, writerID: config.Runtime.Random() &^ 1}
	c.routes.Store(&routingTable{})
	c.updateRoutes(client.Directory())
	client.OnChange = c.updateRoutes
	return c, nil
}

// CheckCapacity refuses operationCount operations if Submit would refuse them whatever their names. It costs nothing
// per operation, so a caller that uses it before it builds a large Call keeps overload from reducing goodput.
func (c *Coordinator) CheckCapacity(operationCount int) error {
	for _, current := range c.routes.Load().routed {
		if !current.wasFull.Load() {
			return nil
		}
	}
	c.refusedCount.Add(uint64(operationCount))
	return errQueueFull
}

// Submit starts the operations of call. It never waits for the network.
func (c *Coordinator) Submit(call *Call) {
	call.startedAt = c.config.Runtime.Now()
	deadline := call.Deadline
	if deadline == 0 {
		deadline = call.startedAt + c.config.Timeout
	}
	call.expiresAt.Store(int64(deadline))
	call.resultBytes.Store(0)
	routes := c.routes.Load()
	var accepted operationList
	for index := range call.Operations {
		operation := &call.Operations[index]
		if operation.prepare(call); operation.Err == nil {
			operation.route = routes.getRoute(operation.hash)
			accepted.push(operation)
		}
	}
	if accepted.length == 0 {
		call.Done()
		return
	}
	c.activeCallCount.Add(1)
	call.remainingCount.Store(int64(accepted.length))
	c.dispatch(accepted, call.startedAt, (*lane).submit)
}

// prepare validates the operation and resets its results.
func (o *Operation) prepare(call *Call) {
	o.progress = progress{call: call, hash: register.HashNameString(o.Name)}
	o.Found, o.Location, o.Err = false, nil, register.ValidateNameLength(len(o.Name))
	switch {
	case o.Kind == KindGet:
		o.Value = o.Value[:0]
	case !o.Kind.hasInputValue():
		o.Value = nil
	case o.Err == nil:
		o.Err, o.isBulk = register.ValidateValueLength(len(o.Value)), len(o.Value) > wire.MaxInlineValueBytes
	}
}

// laneLists is scratch space with one list per lane index.
type laneLists struct {
	lists []operationList
	lanes []*lane
}

var laneListsPool = sync.Pool{New: func() any { return new(laneLists) }}

// dispatch hands operations to their lanes, as one list per lane. The caller holds no lane's mutex.
func (c *Coordinator) dispatch(operations operationList, now time.Duration, deliver func(*lane, operationList, time.Duration)) {
	if operations.length == 1 {
		deliver(operations.head.getLane(), operations, now)
		return
	}
	scratch, _ := laneListsPool.Get().(*laneLists)
	for operation := range operations.drain {
		destination := operation.getLane()
		if missing := destination.index + 1 - len(scratch.lists); missing > 0 {
			scratch.lists = append(scratch.lists, make([]operationList, missing)...)
		}
		if scratch.lists[destination.index].head == nil {
			scratch.lanes = append(scratch.lanes, destination)
		}
		scratch.lists[destination.index].push(operation)
	}
	for _, destination := range scratch.lanes {
		deliver(destination, scratch.lists[destination.index], now)
		scratch.lists[destination.index] = operationList{}
	}
	scratch.lanes = scratch.lanes[:0]
	laneListsPool.Put(scratch)
}

// Cancel ends the remaining operations of call within milliseconds, as if its deadline had passed. The caller must not
// submit call again before Cancel returns.
func (c *Coordinator) Cancel(call *Call) {
	call.expiresAt.Store(0)
	for _, current := range c.routes.Load().lanes {
		current.requestSweep()
	}
}

// Close fails the current and all later operations with register.ErrClosed.
func (c *Coordinator) Close() {
	c.isClosed.Store(true)
	c.client.Pool.Close()
	for _, current := range c.routes.Load().lanes {
		current.close()
	}
}

// reserveSequences returns the first of count sequence numbers that exceed all earlier ones and wallClock (R2).
func (c *Coordinator) reserveSequences(wallClock uint64, count int) uint64 {
	for {
		last := c.lastSequence.Load()
		if base := max(last, wallClock); c.lastSequence.CompareAndSwap(last, base+uint64(count)) {
			return base + 1
		}
	}
}
