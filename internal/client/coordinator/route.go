package coordinator

import (
	"cmp"
	"iter"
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

// selectRelay reports whether the relayable request r should go through the member's relay. If the route has failed,
// it probes it for later requests.
func (m *member) selectRelay(r *request) bool {
	route := &m.route
	if route.relay == nil && *route == (relayRoute{}) {
		*route = m.relays.guessRoute(m.address)
	}
	switch {
	case route.isUsable && m.isSilent() && m.hasRelayFailed():
		route.isUsable = false
	case route.isUsable:
		route.relay.recordRequest()
		return true
	case route.relay != nil && m.now >= route.probeTime:
		m.probeRelay(r.description)
	}
	return false
}

// probeRelay sends an empty query, whose reply makes the route usable.
func (m *member) probeRelay(description *groupDescription) {
	m.route.probeTime = m.now + relayProbeInterval
	empty := request{kind: wire.KindQuery, sequence: m.takeSequence(), description: description}
	m.route.relay.send(m.newHeader(&empty), nil)
}

// permitFallback reports whether a relayable request that no quorum needs may go to the member's own address.
func (m *member) permitFallback() bool {
	relay := m.route.relay
	return relay == nil || relay.lastReplyTime == 0 || (m.direct.peer.IsOpen() && !m.isSilent()) || relay.permitProbe(m)
}

// getEndpoint returns the destination of a control call. It uses the relay only if that saves a dial.
func (m *member) getEndpoint() rpc.Endpoint {
	if m.route.isUsable && !m.direct.peer.IsOpen() {
		return rpc.Endpoint{Peer: m.route.relay.peer, Target: m.target}
	}
	return rpc.Endpoint{Peer: m.direct.peer, Target: m.target}
}

// startRelayDiscovery asks the member for its relay port, if that is due. all iterates over the members of the loop.
func (m *member) startRelayDiscovery(description *groupDescription, all iter.Seq[*member]) {
	if m.now < m.route.discoveryTime {
		return
	}
	address, endpoint := m.address, m.getEndpoint()
	m.route.discoveryTime = never
	m.config.Runtime.Go(func() {
		status, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
		m.inbox.postEvent(func() {
			switch {
			case err != nil:
				m.route.discoveryTime = min(m.route.discoveryTime, m.now+probeInterval)
			case address != m.address:
			case status.Message.RelayPort == 0:
				m.setRelay(nil, all)
			default:
				m.setRelay(m.relays.getRelay(hostport.Format(getHost(address), status.Message.RelayPort)), all)
				m.probeRelay(description) // The next request to this host may be for another member.
			}
		})
	})
}

// setRelay records the relay that the member has reported. If the previous one is down, its other members among all
// have probably restarted too.
func (m *member) setRelay(reported *relayConnection, all iter.Seq[*member]) {
	previous := m.route.relay
	if reported == previous {
		return
	}
	m.route.relay, m.route.isUsable = reported, false
	if previous == nil || previous.peer.Err() == nil {
		return
	}
	for other := range all {
		if other.route.relay == previous {
			other.route = relayRoute{relay: reported, probeTime: m.now} // A zero route would guess previous.
		}
	}
}

// recordRelayedReply records that a reply of the member has come through relay.
func (r *relayRoute) recordRelayedReply(relay *relayConnection) {
	r.isUsable = r.isUsable || r.relay == relay
}

// hasRelayFailed reports whether the member's relay has been silent for all its nodes for two hedge delays.
func (m *member) hasRelayFailed() bool {
	relay := m.route.relay
	return relay != nil && m.now-cmp.Or(relay.silenceStartTime, m.now) >= 2*m.delays.getHedgeDelay(abd.PhaseQuery)
}
