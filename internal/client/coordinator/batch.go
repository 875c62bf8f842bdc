package coordinator

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	maxBatchBytes = 256 << 10
	// A phase has at most this many batches and bytes in flight, which stays below a connection's queue limit.
	maxInFlightBatches = 16
	maxInFlightBytes   = 2 << 20

	minHedgeDelay = 2 * time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
	// maxBackoffDelay replaces maxRetryDelay for a batch that is older than DefaultTimeout.
	maxBackoffDelay = 10 * time.Second
	// resendInterval repeats a request that is still unanswered although its connection has not failed.
	resendInterval = 400 * time.Millisecond
)

// batch is one request to the members of a group. No operation joins it after it is first sent (R7).
type batch struct {
	id             uint64
	phase          phase
	entries        []entry
	operationCount int // Operations that are still in entries.
	size           int // Bytes of the request, and of the values known to be in its reply.
	body           []byte
	wallClock      uint64 // Read before the first send (R2).

	collector   quorum.Collector
	replies     [quorum.MemberCount][]byte
	nearLimit   quorum.Set
	outstanding quorum.Set // Members that were sent the request and have not answered it.
	isHedged    bool

	createdAt, resentAt, retryAt, retryDelay time.Duration
}

// entry holds the operations of a batch that have the same name and placement.
type entry struct {
	operations operationList
	// representative is encoded for all of them: the store with the highest tag, or a query that needs the value.
	representative *Operation
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func (l *lane) canSend(current phase) bool {
	if l.queues[current].length == 0 || len(l.batches[current]) >= maxInFlightBatches {
		return false
	}
	inFlightBytes := 0
	for _, sent := range l.batches[current] {
		inFlightBytes += sent.size
	}
	return inFlightBytes < maxInFlightBytes
}

// sendBatch sends the start of the queue of one phase.
func (l *lane) sendBatch(current phase) {
	b, _ := batchPool.Get().(*batch)
	l.lastBatchID++
	*b = batch{
		id: l.lastBatchID, phase: current, entries: b.entries[:0], body: b.body[:0], replies: b.replies,
		wallClock: l.coordinator.config.Runtime.WallClock(), createdAt: l.now, resentAt: l.now, retryDelay: l.getHedgeDelay(),
	}
	l.fillBatch(b)
	l.batches[current] = append(l.batches[current], b)
	l.stats.BatchCount++
	l.stats.BatchedOperationCount += uint64(b.operationCount)
	switch current {
	case phaseQuery:
		b.encodeQuery()
		valueMembers, tagMembers := l.selectMembers()
		l.transmit(b, valueMembers, wire.FlagValues)
		l.transmit(b, tagMembers, 0)
	case phaseWideQuery:
		b.encodeQuery()
		l.transmit(b, l.getBroadcastMembers(), wire.FlagValues)
	default:
		b.encodeStore()
		b.retryDelay *= 4 // Every responsive member has the store, so there is little to hedge.
		l.transmit(b, l.getBroadcastMembers(), 0)
	}
	l.hedgeIfShort(b)
	b.retryAt = l.now + b.retryDelay
}

// fillBatch moves operations from their queue into b, with one entry per name.
func (l *lane) fillBatch(b *batch) {
	queue := &l.queues[b.phase]
	slotCount := 2 << bits.Len(uint(min(queue.length, wire.MaxBatchEntries)))
	l.entrySlots = append(l.entrySlots[:0], make([]uint16, slotCount)...)
	for queue.length > 0 && len(b.entries) < wire.MaxBatchEntries && b.size < maxBatchBytes {
		operation := queue.pop()
		slot := int(operation.hash>>16) & (slotCount - 1)
		for l.entrySlots[slot] != 0 && !operation.canShareEntry(b.entries[l.entrySlots[slot]-1].representative) {
			slot = (slot + 1) & (slotCount - 1)
		}
		if l.entrySlots[slot] == 0 {
			b.entries = append(b.entries, entry{})
			l.entrySlots[slot] = uint16(len(b.entries))
		}
		shared := &b.entries[l.entrySlots[slot]-1]
		if shared.representative == nil || operation.supersedes(shared.representative) {
			shared.representative = operation
			b.size += register.RecordHeaderBytes + len(operation.Name) + int(operation.valueLength)
		}
		operation.isSent = operation.isWrite
		shared.operations.push(operation)
		b.operationCount++
	}
}

func (o *Operation) canShareEntry(other *Operation) bool {
	return o.hash == other.hash && o.route.fingerprint == other.route.fingerprint && o.Name == other.Name
}

// supersedes reports whether the request of other does not cover that of o.
func (o *Operation) supersedes(other *Operation) bool {
	if o.phase == phaseStore {
		return other.selection.Tag.Less(o.selection.Tag)
	}
	return o.asksForValue() && !other.asksForValue()
}

// asksForValue reports whether the operation's query needs the value, as its result or for a possible write-back.
func (o *Operation) asksForValue() bool {
	return o.Kind == KindGet || (o.phase == phaseWideQuery && !o.Kind.hasInputValue() && o.Kind != KindDelete)
}

func (b *batch) encodeQuery() {
	for _, shared := range b.entries {
		operation := shared.representative
		b.body = wire.AppendQuery(b.body, operation.Name, operation.route.fingerprint, shared.operations.length, operation.asksForValue())
	}
}

func (b *batch) encodeStore() {
	b.body = wire.AppendStorePrefix(b.body, len(b.entries), func(index int) uint64 { return b.entries[index].representative.route.fingerprint })
	for _, shared := range b.entries {
		operation, flags := shared.representative, register.Flags(0)
		if !operation.exists {
			flags = register.FlagTombstone
		}
		b.body = register.AppendRecord(b.body, operation.Name, operation.selection.Tag, flags, operation.Value)
	}
}

// transmit queues b for members, and returns whether any of them accepted it.
func (l *lane) transmit(b *batch, members quorum.Set, flags wire.Flags) (isQueued bool) {
	header := wire.RequestHeader{Kind: wire.KindQuery, Flags: flags, ID: b.id}
	if b.phase == phaseStore {
		header.Kind = wire.KindStore
	}
	if l.isBulk {
		header.Flags |= wire.FlagBulk
	}
	for memberIndex := range members.All() {
		if l.links[memberIndex].send(header, b.body) {
			b.outstanding |= quorum.SetOf(memberIndex)
			isQueued = true
		}
	}
	return isQueued
}

// hedge sends b to every member from which it has no valid reply and expects none.
func (l *lane) hedge(b *batch) {
	if l.transmit(b, quorum.AllMembers&^b.outstanding&^b.collector.Counted(), wire.FlagValues) {
		l.stats.HedgeCount++
	}
}

// hedgeIfShort hedges without delay, once per batch, when the expected replies cannot form a quorum.
func (l *lane) hedgeIfShort(b *batch) {
	if !b.isHedged && !(b.outstanding | b.collector.Counted()).IsQuorum() {
		b.isHedged = true
		l.hedge(b)
	}
}

func (l *lane) getHedgeDelay() time.Duration { return min(minHedgeDelay+2*l.roundTrip, maxRetryDelay) }

func (l *lane) retryOverdueBatches() {
	for current := range phaseCount {
		for _, b := range l.batches[current] {
			if l.now >= b.retryAt {
				l.retryBatch(b)
			}
		}
		l.releaseFinishedBatches(current)
	}
}

func (l *lane) retryBatch(b *batch) {
	if b.collector.Counted().IsQuorum() {
		l.decideBatch(b, true)
		return
	}
	if b.phase == phaseQuery && !b.isHedged {
		for memberIndex := range b.outstanding.All() {
			l.links[memberIndex].demote(demotionPeriod)
		}
	}
	if l.now-b.resentAt >= resendInterval {
		b.outstanding, b.resentAt = 0, l.now
	}
	b.isHedged = true
	l.hedge(b)
	b.retryDelay = min(2*b.retryDelay, maxRetryDelay)
	// Each retry can dial, resend and refresh. At a fixed rate, the waiting clients of an overloaded node keep it so.
	b.retryAt = l.now + max(b.retryDelay, min((l.now-b.createdAt-DefaultTimeout)/2, maxBackoffDelay))
	c := l.coordinator
	if l.now-max(b.createdAt, time.Duration(c.refreshedAt.Load())) >= cluster.RefreshInterval {
		c.refreshedAt.Store(int64(l.now))
		c.client.StartRefresh(l.groupID)
	}
}

func (l *lane) findBatch(id uint64) *batch {
	for _, batches := range l.batches {
		for _, b := range batches {
			if b.id == id {
				return b
			}
		}
	}
	return nil
}

func (l *lane) releaseFinishedBatches(current phase) {
	l.batches[current] = slices.DeleteFunc(l.batches[current], func(b *batch) bool {
		if b.operationCount > 0 {
			return false
		}
		clear(b.entries)
		batchPool.Put(b)
		return true
	})
}
