package coordinator

import (
	"cmp"
	"time"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// relayRoute is the path to one member through a relay. The member's own address remains the fallback.
type relayRoute struct {
	// relay is nil unless the member, or another one on its host, has reported one.
	relay *relayConnection
	// isUsable is set by each reply that comes through the relay, so a relay that is unreachable delays no operation.
	isUsable bool
	// discoveryTime is the earliest request for the member's relay port, and probeTime the earliest probe of the route.
	discoveryTime, probeTime time.Duration
}

// selectRelay reports whether a request with bodyBytes should go through the member's relay. If the route has failed,
// it probes it for later requests.
func (m *link) selectRelay(bodyBytes int) bool {
	q, route, now := m.queue, &m.relayRoute, m.queue.now
	if !q.isRelayable(bodyBytes) {
		return false
	}
	if *route == (relayRoute{}) {
		route.relay = q.table.relays.findRelayOfHost(m.getAddress())
		route.isUsable = route.relay != nil // The relay refuses the request at once if the member is not its own.
	}
	switch {
	case route.isUsable && m.isSilent() && m.hasRelayFailed():
		route.isUsable = false
	case route.isUsable:
		route.relay.silenceStartTime = cmp.Or(route.relay.silenceStartTime, now)
		return true
	case route.relay != nil && now >= route.probeTime:
		m.probeRelay()
	}
	return false
}

// probeRelay sends an empty query, whose reply makes the route usable.
func (m *link) probeRelay() {
	m.relayRoute.probeTime = m.queue.now + relayProbeInterval
	m.relayRoute.relay.send(m.newHeader(request{kind: wire.KindQuery, group: m.queue.group}, true), nil)
}

// isRelayable reports whether a request with bodyBytes takes a relay where there is one.
func (q *groupQueue) isRelayable(bodyBytes int) bool {
	return q.usesRelays() && !q.isBulk && bodyBytes <= maxRelayedBytes
}

// permitFallback reports whether a relayable request that no quorum needs may go to the member's own address.
func (m *link) permitFallback() bool {
	relay := m.relayRoute.relay
	return relay == nil || relay.lastReplyTime == 0 || (m.direct.peer.IsOpen() && !m.isSilent()) ||
		relay.permitProbe(m, m.queue.now)
}

// getEndpoint returns the destination of a control call. It uses the relay only if that saves a dial.
func (m *link) getEndpoint() rpc.Endpoint {
	if m.relayRoute.isUsable && !m.direct.peer.IsOpen() {
		return rpc.Endpoint{Peer: m.relayRoute.relay.peer, Target: m.getTarget()}
	}
	return rpc.Endpoint{Peer: m.direct.peer, Target: m.getTarget()}
}

// startRelayDiscovery asks the member for its relay port, if that is due.
func (m *link) startRelayDiscovery() {
	q, route := m.queue, &m.relayRoute
	if q.now < route.discoveryTime {
		return
	}
	address, endpoint := m.getAddress(), m.getEndpoint()
	route.discoveryTime = never
	q.config.Runtime.Go(func() {
		status, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
		q.inbox.postEvent(func() {
			switch {
			case err != nil:
				route.discoveryTime = min(route.discoveryTime, q.now+probeInterval)
			case address != m.getAddress():
			case status.Message.RelayPort == 0:
				m.setRelay(nil)
			default:
				m.setRelay(q.table.relays.getRelay(hostport.Format(getHost(address), status.Message.RelayPort)))
				m.probeRelay() // The next request to this host may be for another member.
			}
		})
	})
}

// setRelay records the relay that the member has reported. If the previous one is down, its other members have probably
// restarted too.
func (m *link) setRelay(reported *relayConnection) {
	previous := m.relayRoute.relay
	if reported == previous {
		return
	}
	m.relayRoute.relay, m.relayRoute.isUsable = reported, false
	if previous == nil || previous.peer.Err() == nil {
		return
	}
	for member := range m.queue.table.listMembers {
		if route := &member.relayRoute; route.relay == previous {
			*route = relayRoute{relay: reported, probeTime: m.queue.now} // A zero route would guess previous.
		}
	}
}

// recordRelayedReply reports whether a reply with this status is the member's own, and not the relay's.
func (m *link) recordRelayedReply(status wire.Status) bool {
	route := &m.relayRoute
	if route.relay != nil {
		route.relay.lastReplyTime, route.relay.silenceStartTime, route.isUsable = m.queue.now, 0, true
	}
	if status == wire.StatusNoRoute || status == wire.StatusWrongTarget {
		m.bypassRelay()
		return false
	}
	return true
}

// isRelayLate reports whether b went to the member through a relay that has since answered for none of its nodes.
func (m *link) isRelayLate(b *batch) bool {
	relay := m.relayRoute.relay
	return b.relayed.Contains(m.memberIndex) && relay != nil && relay.lastReplyTime <= b.sendTime+b.retryDelay/2
}

// hasRelayFailed reports whether the member's relay has been silent for all its nodes for two hedge delays.
func (m *link) hasRelayFailed() bool {
	q, relay := m.queue, m.relayRoute.relay
	return relay != nil && relay.silenceStartTime != 0 &&
		q.now-relay.silenceStartTime >= 2*q.getHedgeDelay(abd.PhaseQuery)
}

func (m *link) bypassRelay() {
	m.relayRoute.isUsable = false
	m.queue.handleLostRequests(m.memberIndex, true)
}
