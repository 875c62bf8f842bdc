// Package relay carries the frames of all nodes of one host on one connection per coordinator.
//
//	coordinators ==(TCP, TLS)==> Relay <==(one Unix socket per node)== Link --> the node's handler
//
// The relay keeps no register state. It may lose or delay frames, as a network does, and it answers a query if the
// node's mirror has all the answers (R31). For other frames, nodes check the target (R14) and the sender's role.
package relay

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Relay routes requests to nodes by their wire.Target, and returns the replies unchanged.
type Relay struct {
	runtime                   platform.Runtime
	memory                    platform.SharedMemory
	logger                    *slog.Logger
	flusher                   *flusher
	noRouteCount, answerCount atomic.Uint64

	// The data path reads these two tables without a lock. They change under mutex.
	routes         atomic.Pointer[map[wire.Target]*nodeConn]
	sendersByIndex atomic.Pointer[[]atomic.Pointer[senderConn]]

	senders connTable[senderConn]
	nodes   connTable[nodeConn]

	mutex sync.Mutex
	// announcedNodes is in the order of the announcements, which keeps the routes independent of map order.
	announcedNodes []*nodeConn
	freeIDs        []senderID
}

// New returns a Relay without connections. The caller accepts them for SenderHandler and NodeHandler.
// memory holds the mirrors that nodes announce.
func New(runtime platform.Runtime, memory platform.SharedMemory, logger *slog.Logger) *Relay {
	r := &Relay{runtime: runtime, memory: memory, logger: logger, flusher: startFlusher(runtime)}
	r.routes.Store(new(map[wire.Target]*nodeConn))
	r.sendersByIndex.Store(new([]atomic.Pointer[senderConn]))
	return r
}

// SenderHandler returns the handler of the connections of coordinators.
func (r *Relay) SenderHandler() platform.BatchHandler { return senderHandler{r} }

// NodeHandler returns the handler of the connections of Links. It trusts them, so only nodes may reach its listener.
func (r *Relay) NodeHandler() platform.BatchHandler { return nodeHandler{r} }

// Close ends the task of the relay. The caller closes the connections.
func (r *Relay) Close() { r.flusher.close() }

// Stats describes a Relay. Its counts, other than NodeCount, only increase.
type Stats struct {
	Requests, Replies DirectionStats
	// NoRouteCount is the number of requests that were answered with wire.StatusNoRoute.
	NoRouteCount uint64
	// AnswerCount is the number of queries that were answered from a mirror. Requests and Replies omit them.
	AnswerCount uint64
	// NodeCount is the number of members to which the relay has a route.
	NodeCount int
}

// DirectionStats counts the frames that were routed, those of them that were dropped because their receiver's queue
// was full, and the flushes of single connections.
type DirectionStats struct{ FrameCount, DropCount, WriteCount uint64 }

// Stats returns the current counts.
func (r *Relay) Stats() Stats {
	return Stats{
		Requests: r.flusher.requests.getStats(), Replies: r.flusher.replies.getStats(),
		NoRouteCount: r.noRouteCount.Load(), AnswerCount: r.answerCount.Load(), NodeCount: len(*r.routes.Load()),
	}
}
