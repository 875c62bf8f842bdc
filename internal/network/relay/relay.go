// Package relay lets a coordinator reach all nodes of one host through one connection. docs/internals/relay.md
// describes the design.
//
//	coordinators ==(TCP, TLS)==> Relay <==(two rings and a Unix socket per node)== Link --> the node's handler
//
// A Relay runs in a process of its own, and each node has a Link to it. A coordinator's connection is called a sender.
// The relay treats a request in one of three ways:
//   - It answers a query itself if the node's mirror, a copy of its table in shared memory, has all the answers.
//   - It merges a store with the others for the same node, and passes them on in the next commit cycle. In each cycle,
//     all nodes of the host share one write of the Log.
//   - It forwards any other frame unchanged.
//
// The relay keeps no register state, and may lose or delay frames as a network does. Nodes check the target and the
// sender's role of a forwarded frame as they do for a direct one.
package relay

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
)

// Config configures a Relay.
type Config struct {
	Runtime platform.Runtime
	// Memory holds the mirrors and rings that nodes announce. If it and Events are nil, sockets carry all frames.
	Memory platform.SharedMemory
	Events platform.Events
	// Log, unless it is nil, makes the batches of nodes durable.
	Log Log
	// CommitInterval, if it is positive, is the least time between two cycles while requests are concurrent.
	CommitInterval time.Duration
	Logger         *slog.Logger
}

// Relay routes requests to nodes by their wire.Target, and returns the replies.
type Relay struct {
	config   Config
	runtime  platform.Runtime
	cycle    *cycle
	flusher  *flusher
	mirrors  *mirror.Pool
	requests directionCounts

	noRouteCount, answerCount atomic.Uint64

	// The data path reads these two tables without a lock. They change under mutex.
	routes         atomic.Pointer[routeTable]
	sendersByIndex atomic.Pointer[[]atomic.Pointer[senderConn]]

	senders connTable[senderConn]
	nodes   connTable[nodeConn]

	mutex sync.Mutex
	// announcedNodes is in the order of the announcements, which keeps the routes independent of map order.
	announcedNodes []*nodeConn
	freeIDs        []senderID
}

// New returns a Relay without connections. The caller accepts them for SenderHandler and NodeHandler.
func New(config Config) (*Relay, error) {
	r := &Relay{config: config, runtime: config.Runtime, mirrors: mirror.NewPool(config.Runtime, config.Memory)}
	r.routes.Store(newRouteTable(nil))
	senders := make([]atomic.Pointer[senderConn], mergerID.index+1)
	r.sendersByIndex.Store(&senders)
	var err error
	if r.cycle, err = startCycle(r); err != nil {
		return nil, err
	}
	r.flusher = startFlusher(config.Runtime)
	return r, nil
}

// SenderHandler returns the handler of the connections of coordinators.
func (r *Relay) SenderHandler() platform.BatchHandler { return senderHandler{r} }

// NodeHandler returns the handler of the connections of Links. It trusts them, so only nodes may reach its listener.
func (r *Relay) NodeHandler() platform.BatchHandler { return nodeHandler{r} }

// Close ends the tasks of the relay, and waits for a write of the log. The caller has closed the connections.
func (r *Relay) Close() {
	r.cycle.close()
	r.flusher.close()
}

// Stats describes a Relay. Its counts, other than NodeCount, only increase.
type Stats struct {
	Requests, Replies DirectionStats
	// NoRouteCount is the number of requests that were answered with wire.StatusNoRoute.
	NoRouteCount uint64
	// AnswerCount is the number of queries that were answered from a mirror. Requests and Replies omit them.
	AnswerCount uint64
	// NodeCount is the number of members to which the relay has a route.
	NodeCount int
	Steps     StepStats
}

// StepStats describes the steps of the commit cycle.
type StepStats struct {
	// CycleCount counts the steps that begin a cycle, and UrgentCount those between two cycles.
	CycleCount, UrgentCount uint64
	// LateCount counts the steps that ended at their deadline, without some of their nodes.
	LateCount     uint64
	TotalDuration time.Duration
}

type stepCounts struct{ cycleCount, urgentCount, lateCount, totalDuration atomic.Uint64 }

func (c *stepCounts) getStats() StepStats {
	return StepStats{
		c.cycleCount.Load(), c.urgentCount.Load(), c.lateCount.Load(), time.Duration(c.totalDuration.Load()),
	}
}

// DirectionStats counts the frames that were routed, those of them that were dropped because their receiver's queue
// was full, and the wakeups of single receivers.
type DirectionStats struct{ FrameCount, DropCount, WriteCount uint64 }

type directionCounts struct{ frameCount, dropCount, writeCount atomic.Uint64 }

func (c *directionCounts) getStats() DirectionStats {
	return DirectionStats{
		FrameCount: c.frameCount.Load(), DropCount: c.dropCount.Load(), WriteCount: c.writeCount.Load(),
	}
}

// Stats returns the current counts.
func (r *Relay) Stats() Stats {
	return Stats{
		Requests: r.requests.getStats(), Replies: r.flusher.counts.getStats(),
		NoRouteCount: r.noRouteCount.Load(), AnswerCount: r.answerCount.Load(), NodeCount: r.routes.Load().memberCount,
		Steps: r.cycle.steps.getStats(),
	}
}
