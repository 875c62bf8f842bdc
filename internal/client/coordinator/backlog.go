package coordinator

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// backlog lists the requests of one kind that a member has not answered. It includes those whose batch has ended,
// because they still occupy the network and the member.
type backlog struct {
	// requests are in the order in which they were sent.
	requests []sentRequest
	// lastRoundTrip is that of the last reply to one of requests.
	lastRoundTrip time.Duration
	// barrierCount is the sequence number of the last barrier.
	barrierCount uint64
	// The next barrier on each route is due at these times.
	directBarrierTime, relayedBarrierTime time.Duration
}

type sentRequest struct {
	// barrierCount is that of the backlog at sendTime.
	sequence, barrierCount uint64
	sendTime               time.Duration
}

// recordRequest replaces the last element of a full backlog, whose reply the later one implies.
func (l *backlog) recordRequest(sequence uint64, now time.Duration) {
	keptCount := min(len(l.requests), maxBacklogLength-1)
	l.requests = append(l.requests[:keptCount], sentRequest{sequence, l.barrierCount, now})
}

// recordReply returns the round trip of the request with id, or 0. It also removes the earlier requests, because a
// member answers in order.
func (l *backlog) recordReply(id requestID, now time.Duration) (roundTrip time.Duration) {
	if id.isBarrier {
		l.requests = slices.DeleteFunc(l.requests, func(r sentRequest) bool { return r.barrierCount < id.sequence })
		return 0
	}
	index := slices.IndexFunc(l.requests, func(r sentRequest) bool { return r.sequence == id.sequence })
	if index >= 0 {
		roundTrip = now - l.requests[index].sendTime
		l.lastRoundTrip = roundTrip
		l.requests = slices.Delete(l.requests, 0, index+1)
	}
	return roundTrip
}

func (m *link) getBacklog(kind wire.Kind) *backlog {
	if kind == wire.KindStore {
		return &m.storeBacklog
	}
	return &m.queryBacklog
}

// getBacklogDelay returns the time by which the member's oldest unanswered request of phase has exceeded the hedge
// delay and backlogTolerance, or 0.
func (m *link) getBacklogDelay(phase abd.Phase) time.Duration {
	return max(m.getBacklogAge(getRequestKind(phase))-m.queue.getHedgeDelay(phase)-backlogTolerance, 0)
}

// isBehind reports whether the member is answering requests of kind, but so slowly that the next is older than timeout.
func (m *link) isBehind(kind wire.Kind, timeout time.Duration) bool {
	roundTrip := m.getBacklog(kind).lastRoundTrip
	return m.getBacklogAge(kind) > timeout && roundTrip > timeout/2 && m.queue.now-m.lastReplyTime < 2*timeout
}

// getBacklogAge returns the age of the member's oldest unanswered request of kind, or 0.
func (m *link) getBacklogAge(kind wire.Kind) time.Duration {
	if requests := m.getBacklog(kind).requests; len(requests) > 0 {
		return m.queue.now - requests[0].sendTime
	}
	return 0
}
