package coordinator

import (
	"errors"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/platform"
)

// relayConnection carries the frames of all the members on one host.
type relayConnection struct {
	connection
	address       string
	lastReplyTime time.Duration
	// silenceStartTime is the time of the first request since lastReplyTime, or 0.
	silenceStartTime time.Duration
	// probed is the last member for which permitProbe started a probe, at probeTime.
	probed    *link
	probeTime time.Duration
}

// permitProbe reports whether a member that is silent or disconnected may get a direct request that no quorum needs.
// The members of a host get them one at a time. Its outage would otherwise cost each coordinator more packets than the
// load does, and its return a handshake with every node.
func (r *relayConnection) permitProbe(member *link, now time.Duration) bool {
	if previous := r.probed; previous != nil {
		isAwaited := previous.direct.peer.IsOpen() && previous.isSilent()
		switch needsDial := !member.direct.peer.IsOpen(); {
		case !needsDial && previous.lastReplyTime > r.probeTime && !isAwaited:
			return true // The host runs, so its relay has failed.
		case now-r.probeTime < relayProbeInterval || (needsDial && isAwaited && !r.isHostRunning()):
			return false
		}
	}
	r.probed, r.probeTime = member, now
	return true
}

// isHostRunning reports whether the relay answers or refuses connections, so that a silent node has failed by itself.
func (r *relayConnection) isHostRunning() bool {
	return r.lastReplyTime > r.probeTime || errors.Is(r.peer.Err(), platform.ErrConnectionRefused)
}

// relayTable holds a loop's one connection to each relay.
type relayTable struct {
	*loopContext
	queues      *queueTable
	connections []*relayConnection
}

func (t *relayTable) getRelay(address string) *relayConnection {
	index := slices.IndexFunc(t.connections, func(relay *relayConnection) bool { return relay.address == address })
	if index >= 0 {
		return t.connections[index]
	}
	added := &relayConnection{address: address}
	added.initialize(t.loopContext, address, func() {
		for member := range t.queues.listMembers {
			if member.relayRoute.relay == added {
				member.bypassRelay()
			}
		}
	})
	t.connections = append(t.connections, added)
	return added
}

// findRelayOfHost returns the relay on the host of memberAddress if there is exactly one, and it has answered.
func (t *relayTable) findRelayOfHost(memberAddress string) (found *relayConnection) {
	for _, relay := range t.connections {
		if getHost(relay.address) != getHost(memberAddress) {
			continue
		}
		if found != nil || relay.lastReplyTime == 0 {
			return nil
		}
		found = relay
	}
	return found
}

func getHost(address string) string {
	host, _, _ := hostport.Parse(address) // The directory holds only valid addresses.
	return host
}

// closeUnusedRelays forgets the relays to which no route leads, as after the restart of a host with another port.
func (t *relayTable) closeUnusedRelays() {
	isUsed := make(map[*relayConnection]bool, len(t.connections))
	for member := range t.queues.listMembers {
		isUsed[member.relayRoute.relay] = true
	}
	t.connections = slices.DeleteFunc(t.connections, func(relay *relayConnection) bool {
		if !isUsed[relay] {
			relay.peer.Close()
		}
		return !isUsed[relay]
	})
}

func (t *relayTable) closeConnections() {
	for _, relay := range t.connections {
		relay.peer.Close()
	}
}
