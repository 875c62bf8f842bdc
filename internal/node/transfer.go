package node

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replication"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// latencySampleCount is the approximate number of stores over which a latencyMeter averages.
	latencySampleCount = 8
	// latencyLifetime is the time without a store after which a node counts as idle.
	latencyLifetime = 500 * time.Millisecond
)

// latencyMeter is a moving average of the time from the arrival of a client's store to its acknowledgement.
type latencyMeter struct{ mean, expiryTime atomic.Int64 }

// record adds one store. If two calls overlap, one of their samples may be lost.
func (m *latencyMeter) record(receivedAt, now time.Duration) {
	sample := now - receivedAt
	mean := cmp.Or(m.getMean(now), sample)
	m.mean.Store(int64(max(mean+(sample-mean)/latencySampleCount, 1)))
	m.expiryTime.Store(int64(now + latencyLifetime))
}

// getMean returns the average, which is zero only if no store has been acknowledged for latencyLifetime.
func (m *latencyMeter) getMean(now time.Duration) time.Duration {
	if int64(now) > m.expiryTime.Load() {
		return 0
	}
	return time.Duration(m.mean.Load())
}

type transferCall = controlCall[wire.TransferRequest, wire.TransferReply]

var chunkBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func (n *Node) handleTransfer(call transferCall) error {
	buffer, _ := chunkBufferPool.Get().(*[]byte)
	defer chunkBufferPool.Put(buffer)
	payload, reply, err := n.appendChunk((*buffer)[:0], call)
	if err != nil {
		return err
	}
	*buffer = payload
	reply.StoreLatency = n.storeLatency.getMean(n.config.Runtime.Now())
	return call.respond(reply, payload)
}

func (n *Node) appendChunk(buffer []byte, call transferCall) (payload []byte, reply wire.TransferReply, err error) {
	request := call.message
	if request.IsReplication {
		if err := cmp.Or(validateHashRange(request.Hashes), call.requireRole(platform.RoleNode)); err != nil {
			return nil, reply, err
		}
		return replication.AppendReply(buffer, n.replica, request, call.payload)
	}
	source := n.replica.Store.Table()
	source.RLock()
	defer source.RUnlock()
	if request.IsInspection {
		err = cmp.Or(validateHashRange(request.Hashes), call.requireRole(platform.RoleNode))
	} else {
		err = cmp.Or(n.checkServing(call.basis),
			checkPlacement(n.replica.Directory(), request.Hashes, request.Fingerprint))
	}
	if err == nil {
		payload, reply.LastHash = replication.AppendRange(buffer, source, request)
	}
	return payload, reply, err
}

// applyLiveStore commits a store that a recovering node refuses, so that the partitions that it has already merged stay
// current. It acknowledges nothing, and so may drop any record.
func (n *Node) applyLiveStore(current *replica.Snapshot, body []byte) {
	if !current.AppliesLiveStores() {
		return
	}
	store, err := wire.ParseStore(body)
	if err != nil {
		return
	}
	pending := pendingStore{snapshot: current}
	_ = n.replica.Store.CommitDeferred(pending.selectMatchingRecords(store), func(error) {
		if !n.replica.Directory().SharesPlacements(current.Directory, current.Target.Group) {
			n.replica.DropForeignShards()
		}
	})
}
