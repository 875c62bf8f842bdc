package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// delivery is the part of a batch that holds no reusable memory.
type delivery struct {
	sequence   uint64
	phase      abd.Phase
	group      *groupDescription
	entryCount int
	// size is the bytes of the request, and of the values known to be in its reply.
	size int
	// writeBytes is the size of the records that the writes would store.
	writeBytes int
	// minTimeout is the shortest timeout of the calls of the batch.
	minTimeout time.Duration
	// outstanding members were sent the request and have not answered it. relayed ones got it only through a relay.
	outstanding, relayed quorum.Set
	// barrierCounts holds backlog.barrierCount of each member at the last transmission to it.
	barrierCounts [quorum.MemberCount]uint64
	// isOverloaded reports that a member has refused the request with wire.StatusOverloaded.
	isOverloaded bool
	// overdue members were outstanding at the first retry, and have not been penalized yet.
	overdue             quorum.Set
	isHedged, hasQuorum bool
	retryCount          int

	sendTime, retryTime, retryDelay time.Duration
}

// startDelivery sends b for the first time.
func (q *groupQueue) startDelivery(b *batch) {
	switch b.phase {
	case abd.PhaseQuery:
		q.flusher.inFlightQueryCount++
		members := q.selectMembers(b)
		// The reply to a probe may be one of the first three, so it carries values too.
		q.transmit(b, members.valueSources|q.getProbedMembers()&^members.queried, wire.FlagValues)
		q.transmit(b, members.queried&^members.valueSources, 0)
	case abd.PhaseWideQuery:
		q.transmit(b, q.getBroadcastMembers(), wire.FlagValues)
	default:
		// The first three of five syncs end much sooner than the last of three (journal/three-member-stores.md).
		q.transmit(b, q.getBroadcastMembers(), 0)
	}
	q.hedgeIfShort(b)
	b.retryDelay = q.getHedgeDelay(b.phase)
	b.retryTime = q.now + b.retryDelay
	q.table.scheduleTimer(b.retryTime)
}

func getRequestKind(phase abd.Phase) wire.Kind {
	if phase == abd.PhaseStore {
		return wire.KindStore
	}
	return wire.KindQuery
}

func (q *groupQueue) newRequest(b *batch, flags wire.Flags) request {
	kind := getRequestKind(b.phase)
	if q.isBulk || (q.config.IsBackground && kind == wire.KindStore) {
		flags |= wire.FlagBulk
	}
	if b.writeBytes > 0 && !b.round.HasOtherWrites {
		flags |= wire.FlagOnlyDeletes
	}
	return request{
		kind: kind, flags: flags, sequence: b.sequence, body: b.body, writeBytes: b.writeBytes, group: b.group,
	}
}

// transmit queues b for members, and returns whether any of them accepted it.
func (q *groupQueue) transmit(b *batch, members quorum.Set, flags wire.Flags) (isQueued bool) {
	request := q.newRequest(b, flags)
	isNeeded := b.retryCount > 1 || (b.isHedged && !(b.outstanding | b.round.Counted()).IsQuorum())
	for memberIndex := range members.All() {
		member, link := quorum.SetOf(memberIndex), &q.links[memberIndex]
		// The attempts for a silent member alternate between its relay and its own address.
		isRelayed := (b.relayed&member == 0 || !link.isSilent()) && link.selectRelay(len(b.body))
		isFallback := !isRelayed && q.isRelayable(len(b.body))
		b.relayed &^= member
		if isFallback && !isNeeded && !link.permitFallback() {
			link.health.RecordFailure()
			continue
		}
		if !link.send(request, isRelayed) {
			continue
		}
		if isFallback {
			link.startRelayDiscovery()
		}
		if isRelayed {
			b.relayed |= member
		}
		b.outstanding |= member
		b.barrierCounts[memberIndex] = link.getBacklog(request.kind).barrierCount
		isQueued = true
	}
	return isQueued
}
