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
	// isUsable is cleared when the route fails, and set by each reply that comes through the relay.
	isUsable bool
	// isUnknownToRelay reports that the relay's last reply for the member was that it has no route.
	isUnknownToRelay bool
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
	case route.isUsable || m.canRetryRelay():
		route.isUsable = true
		route.relay.recordRequest()
		return true
	case route.relay != nil && m.now >= route.probeTime:
		m.probeRelay(r.description)
	}
	return false
}

// canRetryRelay reports whether a request should try the failed route before it causes a dial, because the failure may
// have ended long ago. If the relay has no route to a member that is not known to have been down, it is the wrong one.
func (m *member) canRetryRelay() bool {
	return m.now >= m.route.probeTime && m.hasAnsweringRelay() && !m.direct.peer.IsOpen() &&
		(!m.route.isUnknownToRelay || m.direct.peer.Err() != nil)
}

// probeRelay sends an empty query, whose reply makes the route usable.
func (m *member) probeRelay(description *groupDescription) {
	m.route.probeTime = m.now + relayProbeInterval
	empty := request{kind: wire.KindQuery, sequence: m.takeSequence(), description: description}
	if relay := m.route.relay; relay.send(m.newHeader(&empty), nil) && !relay.isConnected {
		relay.recordRequest()
	}
}

// permitFallback reports whether a relayable request that no quorum needs may go to the member's own address.
func (m *member) permitFallback() bool {
	relay := m.route.relay
	return relay == nil || (m.direct.peer.IsOpen() && !m.isSilent()) || relay.permitProbe(m)
}

// getDiscoveryEndTime returns the time until which the member is not dialed, because a seed or a member of another
// group is being asked for the relay of its host. After that time, the other node is probably paused.
func (m *member) getDiscoveryEndTime() time.Duration {
	if m.route != (relayRoute{}) {
		return 0
	}
	host := getHost(m.address)
	pending, isKnown := m.relays.discoveries[host]
	if _, isPending := m.client.SeedRelays.GetPorts(host); !isKnown && isPending {
		return m.dials.startupEndTime
	} else if pending.endTime == 0 || pending.group == m.target.Group {
		return 0
	}
	return pending.endTime
}

// getEndpoint returns the destination of a control call. It uses the relay only if that saves a dial.
func (m *member) getEndpoint() rpc.Endpoint {
	if m.route.isUsable && !m.direct.peer.IsOpen() {
		return rpc.Endpoint{Peer: m.route.relay.peer, Target: m.target}
	}
	return rpc.Endpoint{Peer: m.direct.peer, Target: m.target}
}

// startRelayDiscovery asks the member for its relay port, if that is due.
func (m *member) startRelayDiscovery(description *groupDescription, groups *groupTable) {
	if m.now < m.route.discoveryTime {
		return
	}
	address, endpoint := m.address, m.getEndpoint()
	host, all := getHost(address), groups.listMembers
	m.route.discoveryTime = never
	if pending, isKnown := m.relays.discoveries[host]; !isKnown || pending.endTime != 0 {
		endTime := max(m.now+minDialDelay+m.dials.getTolerance(), m.dials.startupEndTime)
		m.relays.discoveries[host] = hostDiscovery{description.ID, endTime}
	}
	m.config.Runtime.Go(func() {
		status, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
		m.inbox.postEvent(func() {
			if m.relays.discoveries[host].endTime != 0 {
				m.relays.discoveries[host] = hostDiscovery{}
				groups.advancePostponedRetries(m.now)
			}
			switch {
			case err != nil:
				m.route.discoveryTime = min(m.route.discoveryTime, m.now+probeInterval)
			case address != m.address:
			case status.Message.RelayPort == 0:
				m.setRelay(nil, all)
			default:
				m.setRelay(m.relays.getRelay(hostport.Format(host, status.Message.RelayPort)), all)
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
	m.route.relay, m.route.isUsable, m.route.isUnknownToRelay = reported, false, false
	if previous == nil || previous.peer.Err() == nil {
		return
	}
	for other := range all {
		if other.route.relay == previous {
			other.route = relayRoute{relay: reported, probeTime: m.now} // A zero route would guess previous.
		}
	}
}

// recordRelayedReply records that a reply of the member has come through relay, unless that is nil.
func (r *relayRoute) recordRelayedReply(relay *relayConnection) {
	if relay != nil && r.relay == relay {
		r.isUsable, r.isUnknownToRelay = true, false
	}
}

// recordNoRoute records that relay has refused a request for the member.
func (m *member) recordNoRoute(relay *relayConnection) {
	if m.route.relay == relay {
		m.route.isUnknownToRelay, m.route.probeTime = true, m.now+relayProbeInterval
	}
}

func (m *member) hasAnsweringRelay() bool {
	return m.route.relay != nil && m.route.relay.isConnected && !m.hasRelayFailed()
}

// hasRelayFailed reports whether the member's relay has been silent for all its nodes for two hedge delays.
func (m *member) hasRelayFailed() bool {
	relay := m.route.relay
	return relay != nil && m.now-cmp.Or(relay.silenceStartTime, m.now) >= 2*m.delays.getHedgeDelay(abd.PhaseQuery)
}
