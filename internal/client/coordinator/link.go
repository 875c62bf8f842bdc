package coordinator

import (
	"cmp"
	"math"
	"time"

	"github.com/korimo/quoreg/internal/client/health"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// link is a queue's state of one member.
type link struct {
	queue       *groupQueue
	memberIndex int
	health      *health.Member
	roundTrip   roundTripMeter
	relayRoute  relayRoute
	direct      connection
	// refusal is the error in the last reply, or nil.
	refusal error
	// nextSyncTime is the earliest start of the next directory sync. It equals never while a sync is in progress.
	nextSyncTime time.Duration
	// isSyncRelayed reports that the last sync went through the relay.
	isSyncRelayed bool
	lastReplyTime time.Duration

	queryBacklog, storeBacklog backlog

	hedgeCount, errorCount uint64
	isSlow                 bool
}

// request is a frame without its destination.
type request struct {
	kind     wire.Kind
	flags    wire.Flags
	sequence uint64
	body     []byte
	// writeBytes is wire.RequestHeader.WriteBytes.
	writeBytes int
	// group has the view that a reply without a stamp stands for. A batch keeps its own when it is sent again.
	group     *groupDescription
	isBarrier bool
}

func (m *link) initialize(q *groupQueue, memberIndex int) {
	m.queue, m.memberIndex, m.health = q, memberIndex, &q.health[memberIndex]
	m.direct.initialize(q.loopContext, "", func() {
		m.recordFailure(nil)
		q.handleLostRequests(memberIndex, false)
	})
}

func (m *link) getTarget() wire.Target {
	cluster := m.queue.routes.directory.Manifest.ClusterID
	return wire.Target{Cluster: cluster, Group: m.queue.group.ID, MemberIndex: m.memberIndex}
}

func (m *link) getAddress() string { return m.queue.group.Members[m.memberIndex].Address }

func (m *link) isSilent() bool {
	return m.health.IsSilent(m.queue.now, m.queue.getExpectedDelay())
}

func (m *link) newHeader(r request, isRelayed bool) wire.RequestHeader {
	id := requestID{sequence: r.sequence, queueIndex: m.queue.index, memberIndex: m.memberIndex, isRelayed: isRelayed}
	id.isBarrier = r.isBarrier
	return wire.RequestHeader{
		Kind: r.kind, Flags: r.flags, ID: id.encode(), Target: m.getTarget(),
		StampHash: r.group.stampHashes[m.memberIndex], WriteBytes: uint32(min(r.writeBytes, math.MaxUint32)),
	}
}

// send queues r, and returns false if it was dropped. isRelayed is the result of selectRelay.
func (m *link) send(r request, isRelayed bool) bool {
	isQueued := (isRelayed && m.relayRoute.relay.send(m.newHeader(r, true), r.body)) ||
		m.direct.send(m.newHeader(r, false), r.body)
	if !isQueued {
		m.recordFailure(m.refusal)
		return false
	}
	m.health.RecordRequest(m.queue.now)
	m.getBacklog(r.kind).recordRequest(r.sequence, m.queue.now)
	if r.kind == wire.KindQuery {
		m.roundTrip.recordRequest(r.sequence, m.queue.now)
	}
	return true
}

// recordReply updates the member's health, and starts a directory sync if its view differs from the cached one.
func (m *link) recordReply(header *wire.ReplyHeader, id requestID) {
	q := m.queue
	m.health.RecordReply(q.now, q.getExpectedDelay())
	if !id.isBarrier {
		m.roundTrip.recordReply(id.sequence, q.now)
	}
	m.refusal, m.lastReplyTime = nil, q.now
	if header.Status != wire.StatusOK {
		m.recordFailure(header.Status)
	}
	hasStamp := header.Flags&wire.FlagExpectedStamp == 0 && header.Stamp.View != quorum.View{}
	if hasStamp && header.Stamp.View != q.group.View {
		m.startSync()
	}
}

// recordFailure records a refusal, or with nil a failure that the connection describes.
func (m *link) recordFailure(refusal error) {
	m.refusal = refusal
	m.errorCount++
	m.health.RecordFailure()
}

// recordOverdue penalizes the member for a request from sendTime that got its quorum from other members.
func (m *link) recordOverdue(sendTime time.Duration) {
	m.hedgeCount++
	m.health.RecordOverdue(m.queue.now, sendTime)
}

// getFailure returns the reason for which the member is not responsive, or nil.
func (m *link) getFailure() error {
	if m.health.IsResponsive(m.queue.now, m.queue.getExpectedDelay()) {
		return nil
	}
	return cmp.Or(m.direct.peer.Err(), m.refusal, rpc.ErrTimeout)
}

// startSync merges the directories of the coordinator and of the member in the background (R9, R13).
func (m *link) startSync() {
	q := m.queue
	if hasLostRoute := m.isSyncRelayed && !m.relayRoute.isUsable; q.now < m.nextSyncTime && !hasLostRoute {
		return
	}
	endpoint := m.getEndpoint()
	m.nextSyncTime, m.isSyncRelayed = never, endpoint.Peer != m.direct.peer
	q.config.Runtime.Go(func() {
		_, err := rpc.SyncDirectory(endpoint, q.client)
		q.inbox.postEvent(func() {
			m.nextSyncTime = q.now
			if err != nil {
				m.nextSyncTime += maxRetryDelay
			}
			q.resumeDeferredTasks()
		})
	})
}
