package node

import (
	"cmp"
	"sync"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replication"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

type transferCall = controlCall[wire.TransferRequest, wire.TransferReply]

var chunkBufferPool = sync.Pool{New: func() any { return new(replication.NewChunkBuffer()) }}

func (n *Node) handleTransfer(call transferCall) error {
	if call.message.IsUsage {
		return n.handleUsage(call)
	}
	buffer, _ := chunkBufferPool.Get().(*[]byte)
	defer chunkBufferPool.Put(buffer)
	payload, reply, err := n.appendChunk((*buffer)[:0], call)
	if err != nil {
		return err
	}
	*buffer = payload
	if call.header.Flags&wire.FlagKnowsExpiry == 0 && !call.message.IsSummary {
		if err := checkChunkLacksExpiry(payload, call.message); err != nil {
			return err
		}
	}
	reply.StoreDelay = n.storeLatency.getExcess(n.config.Runtime.Now())
	reply.StoreRate, reply.QueryRate = n.repair.stores.getRate(), n.repair.queries.getRate()
	body, _ := chunkBufferPool.Get().(*[]byte)
	defer chunkBufferPool.Put(body)
	*body = wire.AppendControl((*body)[:0], reply, payload)
	call.reply(call.snapshot, wire.StatusOK, *body)
	return nil
}

// checkChunkLacksExpiry fails if payload, the reply to request, has a record that release 0.4.0 would misread.
func checkChunkLacksExpiry(payload []byte, request wire.TransferRequest) (err error) {
	if request.IsReplication && !request.IncludesVoid {
		if payload, _, err = wire.ParseChunk(payload); err != nil {
			return err
		}
	}
	return wire.CheckRecordsLackExpiry(payload)
}

func (n *Node) appendChunk(buffer []byte, call transferCall) (payload []byte, reply wire.TransferReply, err error) {
	request := call.message
	if request.IsReplication || request.IncludesVoid {
		if err := cmp.Or(validateHashRange(request.Hashes), call.requireRole(platform.RoleNode)); err != nil {
			return nil, reply, err
		}
		if request.IncludesVoid {
			payload, reply = replication.AppendDiskReply(buffer, n.replica, request)
			return payload, reply, nil
		}
		return replication.AppendReply(buffer, n.replica, request, call.payload)
	}
	source := n.replica.Store.Table()
	source.RLock()
	defer source.RUnlock()
	if request.IsInspection {
		err = cmp.Or(validateHashRange(request.Hashes), call.requireRole(platform.RoleNode))
	} else {
		err = cmp.Or(n.checkServing(call.snapshot),
			checkPlacement(n.replica.Directory(), request.Hashes, request.Fingerprint))
	}
	if err == nil {
		payload, reply = replication.AppendRange(buffer, source, request)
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
