package relay

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// storeOrigin is a store request or a host store, as it came from its sender.
type storeOrigin struct {
	sender *senderConn
	id     uint64
	isHost bool
	// acknowledged is the wire.SectionSet for the next combined reply.
	acknowledged atomic.Uint64
}

// storePart is the share of one ordinary request or section in a merged store.
type storePart struct {
	origin                    *storeOrigin
	sectionIndex, recordCount int32
}

// mergedStore is a request of the relay itself, which holds the records of its parts in order.
type mergedStore struct {
	id          uint64
	parts       []storePart
	recordCount int
	isBulk      bool
	// publicationTime is 0 until the wakeup that follows the request.
	publicationTime time.Duration
}

// storeMerger joins the consecutive stores for one node into one request, whose reply applies to each part. A node thus
// handles one store per cycle, however many coordinators there are.
//
// Only stores with the same header are merged, which includes the incarnations that their senders expect. Otherwise:
//  1. Member B acknowledges a store of coordinator X, loses its disk, and recovers without that store.
//  2. For member A, the store is merged into one of a coordinator that knows the new incarnation of B.
//  3. A replies that its incarnations are the expected ones. X still counts B, and completes with two copies (R15).
type storeMerger struct {
	// header, open, fingerprints and records describe the request that has not been sent.
	header                wire.RequestHeader
	open                  mergedStore
	fingerprints, records []byte
	// sent holds the unanswered requests, oldest first.
	sent []mergedStore
	// isSuspended keeps the stores separate after a refusal or near a limit, so that one sender's growth cannot cause
	// the refusal of another's overwrites.
	isSuspended bool
	// prefix and spareParts are reusable memory.
	prefix     []byte
	spareParts [][]storePart
}

// mergerEnvelope precedes every merged store. Any sender may store.
var mergerEnvelope = envelope{kind: kindFrame, role: platform.RoleClient, sender: mergerID}.encode()

// queueStore adds a valid store to the node's next merged one, and returns the urgency that this adds to the node.
func (n *nodeConn) queueStore(
	header wire.RequestHeader, store *wire.Store, part storePart, counts *directionCounts,
) (added urgency) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	m, level := &n.stores, awaitsCycle
	header.ID = 0
	if len(m.open.parts) > 0 &&
		(header != m.header || m.isSuspended || len(m.records)+len(store.Records) > maxMergedStoreBytes) {
		n.sendMergedStore(counts)
		if !n.isClosed && n.channel != nil && n.channel.requests.CountUnpublishedBytes() > n.channel.urgentBytes {
			level |= isUrgent
		}
	}
	m.header, m.open.parts = header, append(m.open.parts, part)
	m.open.recordCount += store.RecordCount
	m.fingerprints, m.records = append(m.fingerprints, store.Fingerprints...), append(m.records, store.Records...)
	n.requestCount++
	return n.addPending(level)
}

// queueFrame queues a frame that is not a store, and returns the urgency that this adds to the node. It first ends the
// open merged store, so the node receives the frames of each sender in their order.
func (n *nodeConn) queueFrame(header, body []byte, counts *directionCounts) (added urgency) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sendMergedStore(counts)
	n.requestCount++
	if !n.sendFrame(header, body) {
		counts.dropCount.Add(1)
	}
	return n.addPending(isUrgent)
}

// sendMergedStore ends the open request, if there is one. The caller holds n.mutex.
func (n *nodeConn) sendMergedStore(counts *directionCounts) {
	m := &n.stores
	if len(m.open.parts) == 0 {
		return
	}
	m.header.ID, m.open.isBulk = m.open.id, m.header.Flags&wire.FlagBulk != 0
	m.prefix = m.header.Append(append(m.prefix[:0], mergerEnvelope...))
	m.prefix = append(binary.LittleEndian.AppendUint32(m.prefix, uint32(m.open.recordCount)), m.fingerprints...)
	if len(m.sent) == maxSentStoreCount {
		m.sent = slices.Delete(m.sent, 0, maxSentStoreCount/2)
	}
	if n.sendFrame(m.prefix, m.records) {
		m.sent = append(m.sent, m.open)
	} else {
		counts.dropCount.Add(uint64(len(m.open.parts)))
		m.releaseParts(m.open.parts)
	}
	m.open, m.fingerprints, m.records = mergedStore{id: m.open.id + 1}, m.fingerprints[:0], m.records[:0]
	if last := len(m.spareParts) - 1; last >= 0 {
		m.open.parts, m.spareParts = m.spareParts[last], m.spareParts[:last]
	}
	if cap(m.records) > 2*maxMergedStoreBytes {
		m.records = nil
	}
}

// recordPublication returns the ID below which every request is older than maxRequestAge.
func (m *storeMerger) recordPublication(now time.Duration) (minID uint64) {
	for index := len(m.sent) - 1; index >= 0; index-- {
		sent := &m.sent[index]
		if sent.publicationTime = cmp.Or(sent.publicationTime, now); now-sent.publicationTime > maxRequestAge {
			return sent.id + 1
		}
	}
	return 0
}

// isExpiredStore reports whether frame is a merged store with an ID below minID, which a resumed node drops. It is
// false for a barrier, the empty store whose reply tells a coordinator to repeat the stores that were dropped before
// it.
func isExpiredStore(frame []byte, minID uint64) bool {
	request, isMerged := bytes.CutPrefix(frame, mergerEnvelope)
	header, body, err := wire.ParseRequest(request)
	return isMerged && err == nil && header.ID < minID && !bytes.Equal(body, wire.GetBarrierBody(wire.KindStore))
}

func (m *storeMerger) releaseParts(parts []storePart) {
	if clear(parts); len(m.spareParts) < maxSparePartsCount {
		m.spareParts = append(m.spareParts, parts[:0])
	}
}

// takeAnswered removes the request that reply answers, and appends its parts to parts.
func (n *nodeConn) takeAnswered(parts []storePart, reply *wire.ReplyHeader) (_ []storePart, recordCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	m := &n.stores
	m.isSuspended = reply.Status != wire.StatusOK || reply.Flags&wire.FlagNearLimit != 0
	index := slices.IndexFunc(m.sent, func(sent mergedStore) bool { return sent.id == reply.ID })
	if index < 0 {
		return parts, 0
	}
	answered := m.sent[index]
	parts = append(parts, answered.parts...)
	m.releaseParts(answered.parts)
	// A node acknowledges the stores of one priority in order, so it has dropped the replies to the earlier ones.
	m.sent = slices.DeleteFunc(m.sent, func(sent mergedStore) bool {
		return sent.id == reply.ID ||
			(sent.id < reply.ID && reply.Status == wire.StatusOK && sent.isBulk == answered.isBulk)
	})
	return parts, answered.recordCount
}
