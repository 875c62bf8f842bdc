package coordinator

import (
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

// relayConnection carries the frames of all the members on one host.
type relayConnection struct {
	connection
	// refusesHostFrames reports that the current connection leads to a relay of release 0.4.0.
	refusesHostFrames bool
	// isConnected reports a reply since the last disconnection.
	isConnected                 bool
	creationTime, lastReplyTime time.Duration
	// silenceStartTime is the time of the first request since lastReplyTime or the last disconnection, or 0.
	silenceStartTime time.Duration
	bypasses         bypassBudget
	// probed is the last member for which permitProbe started a probe, at probeTime.
	probed    *member
	probeTime time.Duration
	// lastDialed is the last member to which a request has opened a connection.
	lastDialed *member
	address    string
}

func (r *relayConnection) recordRequest() {
	if r.silenceStartTime == 0 {
		r.silenceStartTime = r.now
	}
}

func (r *relayConnection) recordReply() {
	r.isConnected, r.lastReplyTime, r.silenceStartTime, r.bypasses = true, r.now, 0, bypassBudget{}
}

func (r *relayConnection) recordDisconnect() {
	r.isConnected, r.refusesHostFrames, r.silenceStartTime, r.bypasses = false, false, 0, bypassBudget{}
}

// isInHandshake reports whether the relay's host has accepted a new connection, on which the relay has yet to answer.
// Unless it is paused, it is busy with the handshakes of other clients.
func (r *relayConnection) isInHandshake() bool {
	return !r.isConnected && r.peer.Err() == nil && r.peer.IsAcknowledged()
}

// isBlocked reports whether the relay has never answered, although it has had the time, as behind a firewall.
func (r *relayConnection) isBlocked() bool {
	return r.lastReplyTime == 0 && r.now >= max(r.creationTime+blockedRelayTimeout, r.dials.startupEndTime)
}

// recordBypassDial records a new connection to the own address of dialed.
func (r *relayConnection) recordBypassDial(dialed *member) {
	r.lastDialed = dialed
	if r.isConnected {
		r.dials.recordDial()
	}
}

// isHostUnreachable reports whether packets to the relay are lost, and the last node that was dialed has not answered
// either. Further dials would only add handshakes to the end of the partition.
func (r *relayConnection) isHostUnreachable() bool {
	dialed := r.lastDialed
	return dialed != nil && !r.bypasses.hasDirectReply && dialed.health.GetSilence(r.now) > 0 &&
		dialed.direct.peer.IsOpen() && r.peer.IsStalled()
}

// permitProbe reports whether a member that is silent or disconnected may get a direct request that no quorum needs.
// The members of a host get them one at a time. Its outage would otherwise cost each coordinator more packets than the
// load does, and its return a handshake with every node. Without a credit, only the failure of the relay's
// connection justifies a dial, so that one node can report its new port.
func (r *relayConnection) permitProbe(candidate *member) bool {
	if r.isBlocked() && r.dials.hasCredit() {
		return true
	}
	if !candidate.direct.peer.IsOpen() && !r.dials.hasCredit() && !candidate.route.isUnknownToRelay &&
		(r.peer.Err() == nil || r.hasRecentProbeConnection()) {
		return false
	}
	if previous := r.probed; previous != nil {
		isAwaited := previous.direct.peer.IsOpen() && previous.isSilent()
		switch needsDial := !candidate.direct.peer.IsOpen(); {
		case !needsDial && previous.lastReplyTime > r.probeTime && !isAwaited:
			return true // The host runs, so its relay has failed.
		case r.now-r.probeTime < relayProbeInterval || (needsDial && isAwaited && !r.isHostRunning()):
			return false
		}
	}
	r.probed, r.probeTime = candidate, r.now
	return true
}

func (r *relayConnection) hasRecentProbeConnection() bool {
	return r.probed != nil && r.probed.direct.peer.IsOpen() && r.now-r.probeTime < directIdleTimeout
}

// isHostRunning reports whether the relay answers or refuses connections, so that a silent node has failed by itself.
func (r *relayConnection) isHostRunning() bool {
	return r.lastReplyTime > r.probeTime || errors.Is(r.peer.Err(), platform.ErrConnectionRefused)
}

// bypassBudget limits the members that get direct requests during one silence of a relay. If the cause is a stall of
// the host, the network or the coordinator, the nodes are as late as their relay, and handshakes and wakeups would
// prolong it.
type bypassBudget struct {
	// hasDirectReply reports that a node has answered directly. If the relay is still silent at nextTime, it alone has
	// failed, and every bypass is permitted.
	hasDirectReply bool
	// permitted is the last member that may get direct requests. The next one may at nextTime, which is interval later.
	permitted          *member
	nextTime, interval time.Duration
}

// permitBypass permits one member at a time, at intervals that double up to relayProbeInterval.
func (b *bypassBudget) permitBypass(candidate *member, now time.Duration) bool {
	if candidate == b.permitted {
		return true
	}
	if isDue := now >= b.nextTime; !isDue || b.hasDirectReply {
		return isDue
	}
	b.interval = min(max(2*b.interval, minHedgeDelay), relayProbeInterval)
	b.permitted, b.nextTime = candidate, now+b.interval
	return true
}

// recordDirectReply records the first direct reply, which took roundTrip. It leaves the relay as long again, because at
// the end of a stall of the host a node can answer first.
func (b *bypassBudget) recordDirectReply(roundTrip, now time.Duration) {
	b.hasDirectReply, b.nextTime = true, now+min(max(roundTrip, minHedgeDelay), relayProbeInterval)
}

// relayTable holds a loop's one connection to each relay.
type relayTable struct {
	*loopContext
	connections []*relayConnection
	// knownRoutes is shared by the loops.
	knownRoutes *atomic.Pointer[knownRoutes]
	// discoveries is indexed by host. An element is zero once any node of the host has been asked for its relay.
	discoveries map[string]hostDiscovery
	// sweepTime is the next call of closeUnusedConnections. An idle loop wakes for it only if hasClosableConnections.
	sweepTime              time.Duration
	hasClosableConnections bool
}

// hostDiscovery is the first request for the relay of a host. Until endTime, only the members of group are dialed
// there.
type hostDiscovery struct {
	group   directory.GroupID
	endTime time.Duration
}

// knownRoutes is an immutable copy of the routes of one loop, by the address of the member.
type knownRoutes map[string]knownRoute

type knownRoute struct {
	relayAddress  string
	isUsable      bool
	lastReplyTime time.Duration
}

// publishRoutes makes the routes of members the first ones of the other loops.
func (t *relayTable) publishRoutes(members iter.Seq[*member]) {
	published := make(knownRoutes)
	for m := range members {
		if relay := m.route.relay; relay != nil {
			published[m.address] = knownRoute{relay.address, m.route.isUsable, relay.lastReplyTime}
		}
	}
	t.knownRoutes.Store(&published)
}

// guessRoute returns the first route to memberAddress. A relay refuses a request at once if the member is not its own.
func (t *relayTable) guessRoute(memberAddress string) relayRoute {
	if published := t.knownRoutes.Load(); published != nil {
		if known, exists := (*published)[memberAddress]; exists {
			relay := t.getRelay(known.relayAddress)
			relay.lastReplyTime = max(relay.lastReplyTime, known.lastReplyTime)
			return relayRoute{relay: relay, isUsable: known.isUsable}
		}
	}
	host := getHost(memberAddress)
	if pending, isKnown := t.discoveries[host]; !isKnown || pending.endTime != 0 {
		ports, _ := t.client.SeedRelays.GetPorts(host)
		for _, port := range ports {
			t.discoveries[host] = hostDiscovery{}
			if port != 0 {
				t.getRelay(hostport.Format(host, port))
			}
		}
	}
	relay := t.findRelayOfHost(host)
	return relayRoute{relay: relay, isUsable: relay != nil && !relay.isBlocked()}
}

func (t *relayTable) getRelay(address string) *relayConnection {
	index := slices.IndexFunc(t.connections, func(relay *relayConnection) bool { return relay.address == address })
	if index >= 0 {
		return t.connections[index]
	}
	added := &relayConnection{address: address, creationTime: t.now}
	added.connection = newConnection(t.loopContext, address, replySource{relay: added})
	t.connections = append(t.connections, added)
	return added
}

// findRelayOfHost returns the relay on host if there is exactly one.
func (t *relayTable) findRelayOfHost(host string) (found *relayConnection) {
	for _, relay := range t.connections {
		if getHost(relay.address) != host {
			continue
		}
		if found != nil {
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

// closeUnusedConnections closes the idle connections to those of members whose relays answer. It forgets the relays
// that none of them uses, as after the restart of a host with another port.
func (t *relayTable) closeUnusedConnections(members iter.Seq[*member]) {
	t.sweepTime, t.hasClosableConnections = t.now+sweepInterval, false
	idleTime := t.now - directIdleTimeout
	isUsed := make(map[*relayConnection]bool, len(t.connections))
	for user := range members {
		isUsed[user.route.relay] = true
		if relay := user.route.relay; relay != nil && relay.isConnected &&
			(relay.silenceStartTime == 0 || relay.silenceStartTime > idleTime) &&
			user.direct.peer.CloseIfIdle(idleTime) {
			t.hasClosableConnections = true
		}
	}
	t.connections = slices.DeleteFunc(t.connections, func(relay *relayConnection) bool {
		if !isUsed[relay] {
			relay.peer.Close()
		}
		return !isUsed[relay]
	})
}

func (t *relayTable) getSweepWakeTime() time.Duration {
	if t.hasClosableConnections {
		return t.sweepTime
	}
	return never
}

func (t *relayTable) closeConnections() {
	for _, relay := range t.connections {
		relay.peer.Close()
	}
}
