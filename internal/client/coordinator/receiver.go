package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// receiver applies replies and disconnections to the members and the sections that they concern.
type receiver struct {
	*loopContext
	groups  *groupTable
	sender  *sender
	decider *decider
	flusher *flusher
	// header is that of the current reply.
	header wire.ReplyHeader
}

// handleFrame applies a frame whose header rpc.Peer has validated. An empty frame stands for a disconnection.
func (r *receiver) handleFrame(source *replySource, frame []byte) {
	if len(frame) == 0 {
		r.handleDisconnect(source)
		return
	}
	body, err := r.header.Parse(frame)
	id := decodeRequestID(r.header.ID, r.lastSequence)
	if err != nil || int(id.setIndex) >= len(r.groups.sets) || id.hostIndex >= quorum.MemberCount {
		return
	}
	set, relay := r.groups.sets[id.setIndex], source.relay
	if relay != nil {
		relay.recordReply()
	}
	switch isCombined := r.header.Kind.IsHostKind(); {
	case int(id.sectionIndex) >= len(set.groups):
	case !isCombined:
		r.handleReply(set, id, relay, body)
	case relay == nil:
	case r.header.Status != wire.StatusOK:
		r.handleRefusedHostFrame(set, id, relay)
	case r.header.Flags == wire.FlagExpectedStamp:
		r.handleCombinedReply(set, id, relay, body)
	}
}

func (r *receiver) handleDisconnect(source *replySource) {
	if source.relay == nil {
		id := source.member
		lost := r.groups.sets[id.setIndex].hosts[id.hostIndex].members[id.sectionIndex]
		lost.recordFailure(nil)
		r.sender.handleLostRequests(lost, false)
		return
	}
	source.relay.recordDisconnect()
	for lost := range r.groups.listMembers {
		if lost.route.relay == source.relay {
			r.sender.handleLostRequests(lost, true)
		}
	}
}

// handleReply applies the ordinary reply with id, which has come through relay unless that is nil.
func (r *receiver) handleReply(set *hostSet, id requestID, relay *relayConnection, body []byte) {
	header, g := &r.header, set.groups[id.sectionIndex]
	replier, isOK := set.hosts[id.hostIndex].members[id.sectionIndex], header.Status == wire.StatusOK
	if relay != nil && (header.Status == wire.StatusNoRoute || header.Status == wire.StatusWrongTarget) {
		replier.recordNoRoute(relay)
		r.sender.handleLostRequests(replier, true)
		return
	}
	replier.route.recordRelayedReply(relay) // A directory sync that this reply starts takes the same route.
	roundTrip := r.recordReply(g, replier, id)
	if relay != nil {
		r.dials.recordRelayedReply(roundTrip, r.now)
	} else if replier.hasRelayFailed() && !replier.route.relay.bypasses.hasDirectReply {
		budget := &replier.route.relay.bypasses
		budget.recordDirectReply(roundTrip, r.now)
		r.groups.advancePostponedRetries(budget.nextTime)
	}
	if id.isBarrier {
		if isOK {
			r.sender.handleBarrierReply(replier, header.Kind, id.sequence, relay != nil)
		}
		return
	}
	if isOK && g.overload.recordProbeReply(header.Kind, id.sequence, replier.index) {
		return
	}
	b := set.findBatch(id.sequence)
	if b == nil || b.undecided&id.getSectionBit() == 0 {
		g.overload.recordUnusedReply(replier, header.Kind, roundTrip)
		return
	}
	s := b.getSection(int(id.sectionIndex))
	s.outstanding &^= quorum.SetOf(replier.index)
	s.isOverloaded = s.isOverloaded || header.Status == wire.StatusOverloaded
	if isOK {
		if err := s.round.AddReply(replier.index, header, body); err != nil {
			replier.recordFailure(err)
		}
	}
	r.advanceSections(set, b, id.hostIndex, id.getSectionBit(), roundTrip)
}

// recordReply updates the state of replier with the header of an ordinary reply, and returns the round trip or 0. It
// starts a directory sync if the member's view differs from the cached one.
func (r *receiver) recordReply(g *group, replier *member, id requestID) (roundTrip time.Duration) {
	header := &r.header
	if unanswered := replier.backlogs.get(header.Kind); id.isBarrier {
		unanswered.recordBarrierReply(id.sequence, id.getSectionBit())
	} else {
		roundTrip = unanswered.recordReply(id.sequence, id.getSectionBit(), r.now)
	}
	replier.recordReply(header.Kind, id.sequence, roundTrip)
	if header.Status != wire.StatusOK {
		replier.recordFailure(header.Status)
	}
	hasStamp := header.Flags&wire.FlagExpectedStamp == 0 && header.Stamp.View != quorum.View{}
	if hasStamp && header.Stamp.View != g.members.description.View {
		replier.startSync(&g.queue)
	}
	return roundTrip
}

// handleRefusedHostFrame repeats the undecided sections of the frame with id as ordinary frames.
func (r *receiver) handleRefusedHostFrame(set *hostSet, id requestID, relay *relayConnection) {
	relay.refusesHostFrames = true
	kind, b := r.header.Kind.GetSectionKind(), set.findBatch(id.sequence)
	for sectionIndex, refused := range set.hosts[id.hostIndex].members {
		if refused.route.relay != relay {
			continue
		}
		refused.backlogs.get(kind).recordReply(id.sequence, refused.id.getSectionBit(), r.now)
		refused.health.CancelRequest()
		if b == nil || b.undecided>>sectionIndex&1 == 0 {
			continue
		}
		if s, bit := b.getSection(sectionIndex), quorum.SetOf(refused.index); s.outstanding&s.relayed&bit != 0 {
			s.outstanding, s.relayed = s.outstanding&^bit, s.relayed&^bit
			r.sender.transmit(s, bit)
		}
	}
}

// handleCombinedReply applies the replies of several members of one host, which all have the expected stamp. It does
// not read their answers unless a section still needs them.
func (r *receiver) handleCombinedReply(set *hostSet, id requestID, relay *relayConnection, body []byte) {
	covered, bodies, err := wire.ParseCombinedReply(body)
	if err != nil || covered&^set.getAllSections() != 0 {
		return
	}
	kind, repliers, b := r.header.Kind.GetSectionKind(), &set.hosts[id.hostIndex], set.findBatch(id.sequence)
	roundTrip := repliers.backlogs.get(kind).recordReply(id.sequence, covered, r.now)
	r.dials.recordRelayedReply(roundTrip, r.now)
	var needed wire.SectionSet
	if b != nil {
		needed = covered & b.undecided
	}
	for sectionIndex := range covered.All() {
		replier := repliers.members[sectionIndex]
		replier.route.recordRelayedReply(relay)
		replier.recordReply(kind, id.sequence, roundTrip)
		if needed>>sectionIndex&1 == 0 {
			set.groups[sectionIndex].overload.recordUnusedReply(replier, kind, roundTrip)
		}
	}
	if needed == 0 {
		return
	}
	if err := b.addCombinedReply(repliers, covered, r.header.Clock, bodies); err != nil {
		for sectionIndex := range needed.All() {
			repliers.members[sectionIndex].recordFailure(err)
		}
	}
	r.advanceSections(set, b, id.hostIndex, needed, roundTrip)
}

// advanceSections acts on a reply from the host at hostIndex to the undecided sections of b that are in answered.
func (r *receiver) advanceSections(
	set *hostSet, b *batch, hostIndex uint8, answered wire.SectionSet, roundTrip time.Duration,
) {
	var decidable wire.SectionSet
	for sectionIndex := range answered.All() {
		s := b.getSection(sectionIndex)
		if s.round.Counted().IsQuorum() {
			decidable |= 1 << sectionIndex
			continue
		}
		r.sender.hedgeIfShort(s)
		if s.retryCount > 0 && !s.isHedged {
			b.scheduleRetry(s, min(s.retryTime, s.computeHedgeTime()))
		}
	}
	if decidable == 0 {
		return
	}
	b.prefetchForDecision(decidable)
	for sectionIndex := range decidable.All() {
		s := b.getSection(sectionIndex)
		if !s.hasQuorum {
			r.recordQuorum(s, roundTrip)
		}
		r.replyAddress = set.hosts[hostIndex].members[sectionIndex].address
		r.decider.decideSection(s, s.isComplete())
		if len(s.tasks) > 0 && s.awaitsLateMembers() {
			b.scheduleRetry(s, min(s.retryTime, max(s.computeDecisionTime(), r.now+minHedgeDelay)))
		}
		b.endSectionIfEmpty(s)
	}
	if b.undecided == 0 {
		set.releaseDecidedBatches()
	}
}

// recordQuorum updates the averages of the phase when s first has a quorum, by a reply that took roundTrip.
func (r *receiver) recordQuorum(s *section, roundTrip time.Duration) {
	s.hasQuorum = true
	if !s.hasBypass { // The round trip would include the wait for the relay.
		r.dials.recordRoundTrip(roundTrip)
	}
	s.group.overload.recordQuorum(s.kind, roundTrip, s.windowBytes)
	switch members, duration := &s.group.members, min(r.now-s.sendTime, maxRetryDelay); s.phase {
	case abd.PhaseStore:
		members.delays.store.AddSample(duration)
	case abd.PhaseQuery:
		members.delays.query.AddSample(duration)
		if !members.isBulk {
			r.flusher.recordQueryDuration(s.sendTime)
		}
	default:
	}
}
