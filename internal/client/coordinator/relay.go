package coordinator

import (
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/platform"
)

// relayConnection carries the frames of all the members on one host.
type relayConnection struct {
	connection
	// refusesHostFrames reports that the current connection leads to a relay of release 0.4.0.
	refusesHostFrames bool
	lastReplyTime     time.Duration
	// silenceStartTime is the time of the first request since lastReplyTime or the last disconnection, or 0.
	silenceStartTime time.Duration
	bypasses         bypassBudget
	// probed is the last member for which permitProbe started a probe, at probeTime.
	probed    *member
	probeTime time.Duration
	address   string
}

func (r *relayConnection) recordRequest() {
	if r.silenceStartTime == 0 {
		r.silenceStartTime = r.now
	}
}

func (r *relayConnection) recordReply() {
	r.lastReplyTime, r.silenceStartTime, r.bypasses = r.now, 0, bypassBudget{}
}

func (r *relayConnection) recordDisconnect() {
	r.refusesHostFrames, r.silenceStartTime, r.bypasses = false, 0, bypassBudget{}
}

// permitProbe reports whether a member that is silent or disconnected may get a direct request that no quorum needs.
// The members of a host get them one at a time. Its outage would otherwise cost each coordinator more packets than the
// load does, and its return a handshake with every node.
func (r *relayConnection) permitProbe(candidate *member) bool {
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
	relay := t.findRelayOfHost(memberAddress)
	return relayRoute{relay: relay, isUsable: relay != nil}
}

func (t *relayTable) getRelay(address string) *relayConnection {
	index := slices.IndexFunc(t.connections, func(relay *relayConnection) bool { return relay.address == address })
	if index >= 0 {
		return t.connections[index]
	}
	added := &relayConnection{address: address}
	added.connection = newConnection(t.loopContext, address, replySource{relay: added})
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

// closeUnusedRelays forgets the relays that none of members uses, as after the restart of a host with another port.
func (t *relayTable) closeUnusedRelays(members iter.Seq[*member]) {
	isUsed := make(map[*relayConnection]bool, len(t.connections))
	for user := range members {
		isUsed[user.route.relay] = true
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
