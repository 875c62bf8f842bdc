package coordinator

import (
	"cmp"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// retrier does what is due without a reply.
type retrier struct {
	*loopContext
	groups  *groupTable
	sender  *sender
	decider *decider
	// refreshTime is the time at which an overdue section last started a refresh of the directory.
	refreshTime time.Duration
}

// runTimers runs the due timers of all groups and batches, and schedules the next ones.
func (r *retrier) runTimers() {
	r.timerTime = never
	for _, set := range r.groups.sets {
		for _, g := range set.groups {
			if g.queue.hasEndedTasks {
				g.queue.hasEndedTasks = false
				set.removeEndedTasks(g)
			}
		}
		for _, b := range set.batches {
			if r.now >= b.retryTime {
				r.retryBatch(set, b)
			}
			r.scheduleTimer(b.retryTime)
		}
		set.releaseDecidedBatches()
		for _, g := range set.groups {
			if len(g.queue.deferred) > 0 && r.now >= g.queue.resumeTime {
				g.queue.resumeDeferredTasks()
			} else if len(g.queue.deferred) > 0 {
				r.scheduleTimer(g.queue.resumeTime)
			}
		}
	}
}

// retryBatch handles the sections of b whose replies are overdue.
func (r *retrier) retryBatch(set *hostSet, b *batch) {
	b.retryTime = never
	for sectionIndex := range b.undecided.All() {
		s := b.getSection(sectionIndex)
		if r.now >= s.retryTime {
			r.retrySection(set, s)
		}
		if len(s.tasks) > 0 {
			b.scheduleRetry(s, s.retryTime)
		}
		b.endSectionIfEmpty(s)
	}
}

func (r *retrier) retrySection(set *hostSet, s *section) {
	if s.round.Counted().IsQuorum() {
		if r.now-s.sendTime >= stallCheckInterval {
			s.abandonStalledMembers()
		}
		if decisionTime := s.computeDecisionTime(); r.now < decisionTime {
			s.retryTime = min(decisionTime, r.now+stallCheckInterval)
			return
		}
	}
	s.retryCount++
	s.bypassTime = 0
	if s.retryCount == 1 {
		s.overdue = s.outstanding &^ s.group.members.filter(s.isRelayLate)
	}
	if s.round.Counted().IsQuorum() {
		r.decider.decideSection(s, true)
		if len(s.tasks) == 0 {
			return
		}
	}
	r.sender.dialStandbys(s)
	hasBypass := s.bypassFailedRelays()
	if r.now-s.sendTime >= resendInterval {
		s.sendBarriers()
	}
	hedgeTime := s.computeHedgeTime()
	// The members of an earlier hedge may be paused, and the waits for a bypassBudget have multiplied retryDelay.
	if r.now >= hedgeTime || (hasBypass && s.isHedged) {
		r.sender.hedge(s)
		hedgeTime = never
	}
	s.retryDelay = min(2*s.retryDelay, maxRetryDelay)
	s.retryTime = min(r.now+max(s.retryDelay, r.computeBackoffDelay(set, s)), hedgeTime, cmp.Or(s.bypassTime, never))
	r.refreshIfDue(s)
}

// isRelayLate reports whether s went to receiver through a relay that has since answered for none of its nodes.
func (s *section) isRelayLate(receiver *member) bool {
	relay := receiver.route.relay
	return s.relayed.Contains(receiver.index) && relay != nil && relay.lastReplyTime <= s.sendTime+s.retryDelay/2
}

// bypassFailedRelays stops waiting for the members behind a silent relay, so that the next hedge goes to their own
// addresses. Only a section that lacks a quorum does so, because direct frames would add to the load of a late relay.
func (s *section) bypassFailedRelays() (hasBypass bool) {
	for memberIndex := range (s.outstanding & s.relayed).All() {
		if receiver := s.getMember(memberIndex); !receiver.route.isUsable ||
			(receiver.hasRelayFailed() && !s.postponeBypass(receiver)) {
			receiver.route.isUsable = false
			s.outstanding &^= quorum.SetOf(memberIndex)
			hasBypass, s.hasBypass = true, true
		}
	}
	return hasBypass
}

// advancePostponedRetries makes the sections that have postponed a direct request due no later than retryTime.
func (t *groupTable) advancePostponedRetries(retryTime time.Duration) {
	for _, set := range t.sets {
		for _, b := range set.batches {
			for sectionIndex := range b.undecided.All() {
				if s := b.getSection(sectionIndex); s.bypassTime != 0 {
					b.scheduleRetry(s, min(s.retryTime, retryTime))
				}
			}
		}
	}
}

// refreshIfDue asks other nodes for the directory if s is old. An outage outlasts the sections of calls with short
// deadlines. Each refresh opens connections, so a delay that the recent load explains causes none.
func (r *retrier) refreshIfDue(s *section) {
	members := &s.group.members
	if r.now-r.refreshTime < max(cluster.RefreshInterval, r.dials.getTolerance()) || s.group.overload.hasQueue() ||
		(r.now-s.sendTime < cluster.RefreshInterval && !members.hasOutage()) ||
		r.now < s.computeDialTime(r.dials.hasCredit()) {
		return
	}
	r.refreshTime = r.now
	var peers []*rpc.Peer
	for memberIndex := range members.byIndex {
		peers = append(peers, members.byIndex[memberIndex].direct.peer)
	}
	r.client.StartRefresh(members.description.ID, peers)
}

// computeBackoffDelay returns the least delay before the next retry of s. Each retry can dial, resend and refresh, so
// at a fixed rate the waiting clients of an overloaded node would keep it overloaded. The section that reaches a limit
// on those in flight does not back off, because no new operation of its group is sent until one ends.
func (r *retrier) computeBackoffDelay(set *hostSet, s *section) time.Duration {
	age := r.now - s.sendTime
	if !s.isOverloaded {
		age -= DefaultTimeout
	}
	if queue := &s.group.queue; age > 0 && queue.isAtLimit(s.phase) {
		var newest *section
		for _, other := range set.listSections(queue.position.sectionIndex) {
			if other.phase == s.phase {
				newest = other
			}
		}
		if s == newest {
			return 0
		}
	}
	return min(age/2, maxBackoffDelay)
}
