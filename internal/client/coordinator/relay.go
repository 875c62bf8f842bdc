package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// relayConnection carries the frames of all the members on one host.
type relayConnection struct {
	connection
	address       string
	lastReplyTime time.Duration
	// silenceStartTime is the time of the first request since lastReplyTime, or 0.
	silenceStartTime time.Duration
}

// relayRoute is the way to one member through a relay. The member's own address remains the fallback.
type relayRoute struct {
	// relay is nil unless the member has reported one.
	relay *relayConnection
	// isUsable is set by each reply that comes through the relay, so a relay that is unreachable delays no operation.
	isUsable bool
	// discoveryTime is the earliest request for the member's relay port, and probeTime the earliest probe of the route.
	discoveryTime, probeTime time.Duration
}

// reset forgets the relay of a member that has restarted or moved.
func (r *relayRoute) reset() { *r = relayRoute{} }

// selectRelay reports whether a request with bodyBytes should go through the member's relay. If that would help but
// the route is unknown or has failed, it starts to find it for later requests.
func (m *link) selectRelay(bodyBytes int) bool {
	q, route := m.queue, &m.relayRoute
	switch now := q.loop.now; {
	case !q.loop.usesRelays || q.isBulk || bodyBytes > maxRelayedBytes || m.health.IsSilent(now, q.getExpectedDelay()):
	case route.isUsable && m.hasRelayFailed():
		route.isUsable = false
	case route.isUsable:
		route.relay.silenceStartTime = cmp.Or(route.relay.silenceStartTime, now)
		return true
	case now >= route.discoveryTime:
		m.startRelayDiscovery()
	case route.relay != nil && now >= route.probeTime:
		route.probeTime = now + relayProbeInterval
		route.relay.send(m.newHeader(request{kind: wire.KindQuery, group: q.group}, true), nil)
	}
	return false
}

func (m *link) startRelayDiscovery() {
	l, address := m.queue.loop, m.getAddress()
	endpoint := rpc.Endpoint{Peer: m.direct.peer, Target: m.getTarget()}
	m.relayRoute.discoveryTime = never
	l.config.Runtime.Go(func() {
		status, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
		host, _, parseErr := hostport.Parse(address)
		l.post(func() {
			if err != nil {
				m.relayRoute.discoveryTime = l.now + probeInterval
			} else if status.Message.RelayPort != 0 && parseErr == nil && address == m.getAddress() {
				m.relayRoute.relay = l.getRelay(hostport.Format(host, status.Message.RelayPort))
			}
		})
	})
}

// getRelay returns the loop's one connection to the relay at address.
func (l *loop) getRelay(address string) *relayConnection {
	index := slices.IndexFunc(l.relays, func(relay *relayConnection) bool { return relay.address == address })
	if index >= 0 {
		return l.relays[index]
	}
	added := &relayConnection{address: address}
	added.initialize(l, address, func() {
		for _, queue := range l.openQueues {
			for memberIndex := range queue.links {
				if member := &queue.links[memberIndex]; member.relayRoute.relay == added {
					member.bypassRelay()
				}
			}
		}
	})
	l.relays = append(l.relays, added)
	return added
}

// closeUnusedRelays forgets the relays to which no route leads, as after the restart of a host with another port.
func (l *loop) closeUnusedRelays() {
	isUsed := make(map[*relayConnection]bool, len(l.relays))
	for member := range l.listMembers {
		isUsed[member.relayRoute.relay] = true
	}
	l.relays = slices.DeleteFunc(l.relays, func(relay *relayConnection) bool {
		if !isUsed[relay] {
			relay.peer.Close()
		}
		return !isUsed[relay]
	})
}

// recordRelayedReply reports whether a reply with this status is the member's own, and not the relay's.
func (m *link) recordRelayedReply(status wire.Status) bool {
	route := &m.relayRoute
	if route.relay != nil {
		route.relay.lastReplyTime, route.relay.silenceStartTime, route.isUsable = m.queue.loop.now, 0, true
	}
	if status == wire.StatusNoRoute || status == wire.StatusWrongTarget {
		m.bypassRelay()
		return false
	}
	return true
}

// isRelaySilent reports whether b went to the member through a relay that has since been silent for all its nodes.
func (m *link) isRelaySilent(b *batch) bool {
	relay := m.relayRoute.relay
	return b.relayed.Contains(m.memberIndex) && relay != nil && relay.lastReplyTime <= b.sendTime+b.retryDelay/2
}

// hasRelayFailed reports whether the member's relay has been silent for all its nodes for two hedge delays.
// A relay that is merely late stays in use, because direct frames would add to the load that delays it.
func (m *link) hasRelayFailed() bool {
	q, relay := m.queue, m.relayRoute.relay
	return relay != nil && relay.silenceStartTime != 0 &&
		q.loop.now-relay.silenceStartTime >= 2*q.getHedgeDelay(abd.PhaseQuery)
}

func (m *link) bypassRelay() {
	m.relayRoute.isUsable = false
	m.queue.handleLostRequests(m.memberIndex, true)
}
