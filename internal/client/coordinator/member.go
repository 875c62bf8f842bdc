package coordinator

import (
	"cmp"
	"time"

	"github.com/korimo/quoreg/internal/client/health"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// member is what a loop knows of one member of a group. The fields that every request uses come first.
type member struct {
	*loopContext
	health *health.Member
	// delays are those of the group, and backlogs those of the host.
	delays   *phaseDelays
	backlogs *perKind[backlog]
	id       memberID
	// index is the member index in the group.
	index int
	route relayRoute
	// refusal is the error in the last reply, or nil.
	refusal       error
	lastReplyTime time.Duration
	// lastRoundTrips holds that of the last reply to a request in the backlog.
	lastRoundTrips perKind[time.Duration]
	roundTrip      roundTripMeter

	target  wire.Target
	address string
	direct  connection
	relays  *relayTable
	// nextSyncTime is the earliest start of the next directory sync. It equals never while a sync is in progress.
	nextSyncTime time.Duration
	// isSyncRelayed reports that the last sync went through the relay.
	isSyncRelayed bool
	barrierTimes  perKind[barrierTimes]

	memberDiagnosis
}

// memberDiagnosis describes the node at the member's current address.
type memberDiagnosis struct {
	hedgeCount, errorCount uint64
	lastFailureTime        time.Duration
	isSlow                 bool
}

// hasRecentUse reports whether the round trip and isSlow rest on an event within maxDiagnosisAge before now.
func (m *member) hasRecentUse(now time.Duration) bool {
	lastUseTime := max(m.roundTrip.sendTime, m.roundTrip.sampleTime, m.lastFailureTime)
	return lastUseTime != 0 && now-lastUseTime < maxDiagnosisAge
}

func (m *member) isSilent() bool  { return m.health.IsSilent(m.now, m.delays.getExpectedDelay()) }
func (m *member) hasOutage() bool { return m.health.HasOutage(m.now, m.delays.getExpectedDelay()) }
func (m *member) isResponsive() bool {
	return m.health.IsResponsive(m.now, m.delays.getExpectedDelay())
}

// getBacklogAge returns the age of the oldest unanswered request of kind if that exceeds minAge, and otherwise 0.
func (m *member) getBacklogAge(kind wire.Kind, minAge time.Duration) time.Duration {
	return m.backlogs.get(kind).getAge(m.id.getSectionBit(), minAge, m.now)
}

// clearBacklogs forgets the member's unanswered requests.
func (m *member) clearBacklogs() {
	m.backlogs.query.removeAll(m.id.getSectionBit())
	m.backlogs.store.removeAll(m.id.getSectionBit())
}

func (m *member) newHeader(r *request) wire.RequestHeader {
	id := requestID{memberID: m.id, isBarrier: r.isBarrier, sequence: r.sequence}
	return wire.RequestHeader{
		Kind: r.kind, Flags: r.flags, ID: id.encode(), Target: m.target,
		StampHash: r.description.stampHashes[m.index], WriteBytes: r.writeBytes,
	}
}

// send queues r as an ordinary frame, and returns false if it was dropped. isRelayed is the result of selectRelay.
func (m *member) send(r *request, isRelayed bool) bool {
	destination := &m.direct
	if isRelayed {
		destination = &m.route.relay.connection
	}
	if !destination.send(m.newHeader(r), r.body) {
		m.route.isUsable = m.route.isUsable && !isRelayed
		m.recordFailure(m.refusal)
		return false
	}
	m.recordRequest(r)
	m.backlogs.get(r.kind).recordRequest(m.newSentRequest(r.sequence, m.id.getSectionBit()))
	return true
}

// recordRequest records that r has been queued, apart from the backlog.
func (m *member) recordRequest(r *request) {
	m.health.RecordRequest(m.now)
	if r.kind == wire.KindQuery {
		m.roundTrip.recordRequest(r.sequence, m.now)
	}
}

// recordReply records the reply to the request of kind with sequence. roundTrip is from the backlog.
func (m *member) recordReply(kind wire.Kind, sequence uint64, roundTrip time.Duration) {
	m.health.RecordReply(m.now, m.delays.getExpectedDelay())
	m.roundTrip.recordReply(sequence, m.now)
	m.lastReplyTime = m.now
	if m.refusal != nil { // The store of a pointer would need a write barrier.
		m.refusal = nil
	}
	if roundTrip != 0 {
		*m.lastRoundTrips.get(kind) = roundTrip
	}
}

// recordFailure records a refusal, or with nil a failure that the connection describes.
func (m *member) recordFailure(refusal error) {
	m.refusal, m.lastFailureTime = refusal, m.now
	m.errorCount++
	m.health.RecordFailure()
}

// recordOverdue penalizes the member for a request from sendTime that got its quorum from other members.
func (m *member) recordOverdue(sendTime time.Duration) {
	m.hedgeCount++
	m.health.RecordOverdue(m.now, sendTime)
}

// getFailure returns the reason for which the member is not responsive, or nil.
func (m *member) getFailure() error {
	if m.isResponsive() {
		return nil
	}
	return cmp.Or(m.direct.peer.Err(), m.refusal, rpc.ErrTimeout)
}

// startSync merges the directories of the coordinator and of the member in the background (R9, R13), and then resumes
// the deferred tasks of queue.
func (m *member) startSync(queue *taskQueue) {
	if hasLostRoute := m.isSyncRelayed && !m.route.isUsable; m.now < m.nextSyncTime && !hasLostRoute {
		return
	}
	endpoint := m.getEndpoint()
	m.nextSyncTime, m.isSyncRelayed = never, endpoint.Peer != m.direct.peer
	m.config.Runtime.Go(func() {
		err := m.client.SyncNode(endpoint)
		m.inbox.postEvent(func() {
			m.nextSyncTime = m.now
			if err != nil {
				m.nextSyncTime += maxRetryDelay
			}
			queue.resumeDeferredTasks()
		})
	})
}
