package node

import (
	"bytes"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/network/relay"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// pendingStore is a store frame that awaits its commit.
type pendingStore struct {
	request
	// snapshot is the state under which the node admitted the frame at arrivalTime.
	snapshot    *replica.Snapshot
	arrivalTime time.Duration
	// shards holds the shard of each record.
	shards     []uint16
	mismatches []byte
	// callback is the method value of finish. It is allocated once, and reused with the pendingStore.
	callback func(error)
}

var pendingStorePool sync.Pool

func acquirePendingStore() *pendingStore {
	pending, isReused := pendingStorePool.Get().(*pendingStore)
	if !isReused {
		pending = new(pendingStore)
		pending.callback = pending.finish
	}
	return pending
}

// handleStore acknowledges each record whose placement matches from admission to commit (R9).
func (n *Node) handleStore(r request, body []byte) error {
	snapshot := n.Snapshot()
	if err := n.checkServing(snapshot); err != nil {
		n.applyLiveStore(snapshot, body)
		return err
	}
	store, err := wire.ParseStore(body)
	if err != nil {
		return err
	}
	n.storeFrameCount.Add(1)
	n.storeCount.Add(uint64(store.RecordCount))
	pending := acquirePendingStore()
	pending.request, pending.snapshot, pending.arrivalTime = r, snapshot, n.config.Runtime.Now()
	records := pending.selectMatchingRecords(store)
	if r.header.Flags&wire.FlagBulk != 0 {
		return n.replica.Store.CommitBulk(records, pending.callback)
	}
	if relay.IsInCycle(r.conn) {
		return n.replica.Store.CommitInCycle(records, pending.callback)
	}
	return n.replica.Store.Commit(records, pending.callback)
}

// selectMatchingRecords returns the records of store whose placement is that of p.snapshot, and notes the others.
// Those are not stored, because they may depend on a sweep that this node has not applied (R28).
func (p *pendingStore) selectMatchingRecords(store wire.Store) []byte {
	current, records, offset := p.snapshot.Directory, store.Records, 0
	for record := range register.Records(store.Records) {
		hash, index := current.Manifest.Hasher.HashName(record.Name()), len(p.shards)
		if current.GetFingerprint(hash) != store.GetFingerprint(index) {
			if p.mismatches == nil {
				records, p.mismatches = bytes.Clone(records[:offset]), make([]byte, store.RecordCount)
			}
			p.mismatches[index] = 1
		} else if p.mismatches != nil {
			records = append(records, record...)
		}
		p.shards = append(p.shards, uint16(current.GetShard(hash)))
		offset += len(record)
	}
	return records
}

// addLateMismatches notes the records whose placement has changed since their admission (R9). The other records are
// acknowledged, so that a move does not make coordinators repeat the stores of the shards that stay.
func (p *pendingStore) addLateMismatches(current *directory.Directory) {
	for index, shard := range p.shards {
		if current.GetPlacement(int(shard)) == p.snapshot.Directory.GetPlacement(int(shard)) {
			continue
		}
		if p.mismatches == nil {
			p.mismatches = make([]byte, len(p.shards))
		}
		p.mismatches[index] = 1
	}
}

// finish queues the reply. It runs on the commit task, which then calls flushStoreReplies.
func (p *pendingStore) finish(err error) {
	n := p.node
	n.finishedStores = append(n.finishedStores, p)
	if err != nil {
		p.refuse(err)
		return
	}
	n.replica.RecordAcknowledgement()
	if !n.replica.Directory().SharesPlacements(p.snapshot.Directory, p.snapshot.Target.Group) {
		p.addLateMismatches(n.replica.Directory())
		n.replica.DropForeignShards()
	}
	p.reply(p.snapshot, wire.StatusOK, p.mismatches)
}

// flushStoreReplies transmits the replies of one commit, with one write per socket.
func (n *Node) flushStoreReplies() {
	now := n.config.Runtime.Now()
	for _, finished := range n.finishedStores {
		n.heldReplies.flushOrHold(finished.conn, &finished.header, now)
		if finished.header.Flags&wire.FlagBulk == 0 {
			n.storeLatency.record(finished.arrivalTime, now)
		}
		*finished = pendingStore{shards: finished.shards[:0], callback: finished.callback}
		pendingStorePool.Put(finished)
	}
	n.finishedStores = n.finishedStores[:0]
}
