package coordinator

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	// The nodes of a host listen on the ports 1 to hostNodeCount.
	hostNodeCount                  = 12
	firstRelayPort, otherRelayPort = 100, 101
	hostRoundTrip                  = 200 * time.Microsecond
	hostCallInterval               = 20 * time.Millisecond
)

// portState is the behavior of the node or relay on one port.
type portState int

const (
	portServing portState = iota
	// portPaused accepts frames, and answers them when its state changes.
	portPaused
	portRefusing
)

// scriptedHost holds one member of each group, whose index differs among the groups. Its maps are indexed by port.
type scriptedHost struct {
	states map[int]portState
	// relayPorts holds the relay of each node, or 0.
	relayPorts map[int]int
	// isRelayOld makes the relays refuse host frames, as those of release 0.4.0 do.
	isRelayOld bool
	// hostFrames holds the host frames since the last runCalls. With holdsHostFrames, only the test answers them.
	hostFrames      []sentFrame
	holdsHostFrames bool
	// extraDelay lengthens the round trip of host frames.
	extraDelay time.Duration
	// requestCounts holds the number of nonempty queries and stores for each node since the last runCalls.
	requestCounts map[int]int
	// The counts start at the last call of runCalls.
	directDialCount, directFrameCount int
	// lastEntryPorts holds the port through which each node has received its last nonempty query or store.
	lastEntryPorts map[int]int
}

// setAllStates applies to the nodes and their relays.
func (h *scriptedHost) setAllStates(state portState) {
	for nodePort, relayPort := range h.relayPorts {
		h.states[nodePort], h.states[relayPort] = state, state
	}
}

// setRelayPort applies to the nodes from firstNodePort on.
func (h *scriptedHost) setRelayPort(firstNodePort, relayPort int) {
	for nodePort := firstNodePort; nodePort <= hostNodeCount; nodePort++ {
		h.relayPorts[nodePort] = relayPort
	}
}

// hostNetwork is a scriptedNetwork of five hosts with relays, whose nodes answer by themselves.
type hostNetwork struct {
	scriptedNetwork
	// names holds one name of each group, indexed by the port of its nodes minus 1.
	names [hostNodeCount]string

	hostMutex    sync.Mutex
	hosts        [quorum.MemberCount]scriptedHost
	pausedFrames []func()
}

type hostConn struct {
	scriptedConn
	hosts    *hostNetwork
	host     *scriptedHost
	hostName string
	port     int
	isClosed atomic.Bool
}

func formatHost(hostIndex int) string { return fmt.Sprint("127.0.0.", hostIndex+1) }

// getMemberIndex returns the index of the member of group on the host at hostIndex.
func getMemberIndex(group directory.Group, hostIndex int) int {
	return slices.IndexFunc(group.Addresses(), func(address string) bool {
		return getHost(address) == formatHost(hostIndex)
	})
}

func runHostScript(t *testing.T, script func(t *testing.T, n *hostNetwork)) {
	t.Helper()
	groups := make([]directory.GroupManifest, hostNodeCount)
	for index := range hostNodeCount * quorum.MemberCount {
		groupIndex, memberIndex := index/quorum.MemberCount, index%quorum.MemberCount
		host := formatHost((memberIndex + groupIndex) % quorum.MemberCount)
		member := directory.Member{Address: hostport.Format(host, groupIndex+1)}
		groups[groupIndex].Founders[memberIndex] = directory.Founder{ID: directory.NodeID(index + 1), Member: member}
	}
	manifest, err := directory.NewManifest(len(groups), register.Hasher{}, groups)
	testkit.RequireNoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		n := &hostNetwork{scriptedNetwork: scriptedNetwork{t: t}}
		n.directory.Store(directory.New(manifest))
		for index := range 20 * hostNodeCount {
			name := fmt.Sprint("driver/", index)
			n.names[n.getNodePort(n.getOwner(n.directory.Load().GetShard(register.HashNameString(name))))-1] = name
		}
		for index := range n.hosts {
			n.hosts[index] = scriptedHost{
				states: map[int]portState{}, relayPorts: map[int]int{}, lastEntryPorts: map[int]int{},
				requestCounts: map[int]int{},
			}
			n.hosts[index].setRelayPort(1, firstRelayPort)
		}
		seeds := []string{hostport.Format(formatHost(quorum.MemberCount-1), 1)}
		n.coordinator, err = Connect(t.Context(), Config{Runtime: &n.clock, Network: n, Seeds: seeds})
		testkit.RequireNoError(t, err)
		defer awaitFramesInFlight()
		defer n.coordinator.Close()
		script(t, n)
	})
}

// awaitFramesInFlight must be deferred. It does not sleep during a panic, which can leave the mutex of a loop locked:
// the clock of a bubble stops while a goroutine waits for a mutex.
func awaitFramesInFlight() {
	if value := recover(); value != nil {
		panic(value)
	}
	time.Sleep(hostCallInterval)
}

func (n *hostNetwork) getNodePort(group directory.GroupID) int {
	_, port, _ := hostport.Parse(n.directory.Load().GetGroup(group).Members[0].Address)
	return port
}

func (n *hostNetwork) Dial(address string, handler platform.Handler) platform.Conn {
	n.hostMutex.Lock()
	defer n.hostMutex.Unlock()
	host, port, _ := hostport.Parse(address)
	conn := &hostConn{scriptedConn: scriptedConn{network: &n.scriptedNetwork}, hosts: n, hostName: host, port: port}
	conn.handler = hostHandler{Handler: handler, conn: conn}
	for index := range n.hosts {
		if host == formatHost(index) {
			conn.host = &n.hosts[index]
		}
	}
	if port <= hostNodeCount {
		conn.host.directDialCount++
	}
	return conn
}

// hostHandler presents the replies of scriptedNetwork as those of conn.
type hostHandler struct {
	platform.Handler
	conn *hostConn
}

func (h hostHandler) HandleFrame(_ platform.Conn, frame []byte) error {
	return h.Handler.HandleFrame(h.conn, frame)
}

func (c *hostConn) Close()             { c.isClosed.Store(true) }
func (*hostConn) IsAcknowledged() bool { return true }

func (c *hostConn) Send(header, body []byte) bool {
	parsed, table, err := wire.ParseRequest(header)
	frame := sentFrame{RequestHeader: parsed, body: slices.Concat(table, body), conn: &c.scriptedConn}
	c.hosts.hostMutex.Lock()
	defer c.hosts.hostMutex.Unlock()
	if c.port <= hostNodeCount {
		c.host.directFrameCount++
	}
	switch {
	case parsed.Kind.IsHostKind():
		c.host.hostFrames = append(c.host.hostFrames, frame)
		if c.host.isRelayOld {
			refusal := wire.ReplyHeader{Kind: frame.Kind, ID: frame.ID, Status: wire.StatusNoRoute}
			time.AfterFunc(hostRoundTrip, func() { frame.conn.deliverFrame(refusal.Append(nil)) })
		} else if !c.host.holdsHostFrames {
			time.AfterFunc(hostRoundTrip+c.host.extraDelay, func() { c.receiveHostFrame(frame) })
		}
		for _, section := range c.hosts.listSections(frame) {
			c.host.requestCounts[c.hosts.getNodePort(section.Target.Group)]++
		}
	case parsed.Flags&wire.FlagFlushEnd == 0:
		if parsed.Kind <= wire.KindStore && len(body) > 0 {
			c.host.requestCounts[c.hosts.getNodePort(parsed.Target.Group)]++
		}
		time.AfterFunc(hostRoundTrip, func() { c.receiveFrame(frame)() })
	}
	return err == nil
}

// listSections returns the ordinary requests that the host frame stands for.
func (n *scriptedNetwork) listSections(frame sentFrame) (expanded []sentFrame) {
	sections, err := wire.AppendSections(nil, &frame.RequestHeader, frame.body)
	if err != nil {
		n.t.Errorf("AppendSections: %v", err)
	}
	for index, section := range sections {
		if !section.IsOmitted() {
			header := section.ExpandHeader(&frame.RequestHeader, index)
			expanded = append(expanded, sentFrame{RequestHeader: header, body: section.Body, conn: frame.conn})
		}
	}
	return expanded
}

// combineReplies passes each section of the host frame to answer, and delivers one reply for those that it answers.
func (n *scriptedNetwork) combineReplies(frame sentFrame, answer func(section sentFrame)) {
	if combined := n.buildCombinedReply(frame, answer); combined.covered != 0 {
		combined.deliver(frame)
	}
}

func (n *scriptedNetwork) buildCombinedReply(frame sentFrame, answer func(section sentFrame)) (combined combinedReply) {
	for _, section := range n.listSections(frame) {
		section.combined = &combined
		answer(section)
	}
	return combined
}

func (r *combinedReply) deliver(request sentFrame) {
	header := wire.AppendCombinedHeader(nil, request.Kind, request.ID, uint64(time.Now().UnixMicro()), r.covered)
	request.conn.deliverFrame(append(header, r.bodies...))
}

func (c *hostConn) receiveHostFrame(frame sentFrame) {
	if c.port <= hostNodeCount {
		c.hosts.t.Errorf("the node on port %d got a host frame, expected only ordinary ones", c.port)
	}
	c.hosts.combineReplies(frame, func(section sentFrame) { c.receiveFrame(section)() })
}

// receiveFrame returns the response of the port, which must run without hostMutex.
func (c *hostConn) receiveFrame(frame sentFrame) (respond func()) {
	n := c.hosts
	n.hostMutex.Lock()
	defer n.hostMutex.Unlock()
	nodePort := c.port
	if c.port > hostNodeCount {
		nodePort = n.getNodePort(frame.Target.Group)
	}
	if group := n.directory.Load().GetGroup(frame.Target.Group); frame.Target.Group != 0 &&
		group.Members[frame.Target.MemberIndex].Address != hostport.Format(c.hostName, nodePort) {
		n.t.Errorf("host %s got a request for member %d of %v", c.hostName, frame.Target.MemberIndex, group.Addresses())
	}
	state, nodeState, relayPort := c.host.states[c.port], c.host.states[nodePort], c.host.relayPorts[nodePort]
	switch {
	case c.isClosed.Load():
		return func() {}
	case state == portRefusing:
		c.Close()
		return func() { c.handler.HandleClose(c, platform.ErrConnectionRefused) }
	case state == portServing && c.port != nodePort && (c.port != relayPort || nodeState == portRefusing):
		refusal := wire.ReplyHeader{Kind: frame.Kind, ID: frame.ID, Status: wire.StatusNoRoute}
		return func() { _ = c.handler.HandleFrame(c, refusal.Append(nil)) } // The header is valid.
	case state == portPaused || nodeState == portPaused:
		frame.combined = nil
		n.pausedFrames = append(n.pausedFrames, func() { c.receiveFrame(frame)() })
		return func() {}
	case frame.Kind == wire.GetStatus.Kind:
		return func() { n.sendReply(frame, wire.EncodeControl(wire.NodeStatus{RelayPort: relayPort}, nil)) }
	case frame.Kind != wire.KindQuery && frame.Kind != wire.KindStore:
		return func() { c.scriptedConn.Send(frame.Append(nil), frame.body) }
	}
	if len(frame.body) > 0 {
		c.host.lastEntryPorts[nodePort] = c.port
	}
	return func() { n.answerFrames([]sentFrame{frame}, nil) }
}

func (n *hostNetwork) changeHost(hostIndex int, change func(host *scriptedHost)) {
	n.hostMutex.Lock()
	defer n.hostMutex.Unlock()
	change(&n.hosts[hostIndex])
	for _, deliver := range n.pausedFrames {
		go deliver()
	}
	n.pausedFrames = nil
}

// restartFirstHost gives its nodes new incarnations and the relay on relayPort, or none with 0.
func (n *hostNetwork) restartFirstHost(relayPort int) {
	for shard := range hostNodeCount {
		current := n.directory.Load()
		group := current.GetGroup(n.getOwner(shard))
		memberIndex := getMemberIndex(group, 0)
		incarnation := group.View[memberIndex]
		incarnation.WriterID++
		restarted := directory.NewMemberRegister(group.ID, memberIndex, incarnation, group.Members[memberIndex])
		n.directory.Store(current.Merge([]directory.Register{restarted}))
	}
	n.changeHost(0, func(host *scriptedHost) {
		host.setAllStates(portRefusing)
		host.setRelayPort(1, relayPort)
		host.setAllStates(portServing)
	})
}

func (n *hostNetwork) startCall(kind Kind, names []string) *scriptedCall {
	call := new(scriptedCall)
	call.Done = func() { call.doneCount.Add(1) }
	for _, name := range names {
		call.Operations = append(call.Operations, Operation{Kind: kind, Name: name})
	}
	n.coordinator.Submit(&call.Call)
	return call
}

// runCalls submits a call on names every hostCallInterval for duration. Each must succeed before the next.
func (n *hostNetwork) runCalls(kind Kind, names []string, duration time.Duration) {
	n.t.Helper()
	synctest.Wait()
	n.hostMutex.Lock()
	for index := range n.hosts {
		n.hosts[index].directDialCount, n.hosts[index].directFrameCount = 0, 0
		clear(n.hosts[index].lastEntryPorts)
		clear(n.hosts[index].requestCounts)
		n.hosts[index].hostFrames = nil
	}
	n.hostMutex.Unlock()
	for range duration / hostCallInterval {
		call := n.startCall(kind, names)
		time.Sleep(hostCallInterval)
		call.checkOutcome(n.t)
	}
}

// checkDirectTraffic bounds what the nodes of the first host have received directly in the last runCalls.
func (n *hostNetwork) checkDirectTraffic(maxDialCount, maxFrameCount int) {
	n.t.Helper()
	n.hostMutex.Lock()
	defer n.hostMutex.Unlock()
	if host := &n.hosts[0]; host.directDialCount > maxDialCount || host.directFrameCount > maxFrameCount {
		n.t.Errorf("the host got %d direct dials and %d direct frames, expected at most %d and %d",
			host.directDialCount, host.directFrameCount, maxDialCount, maxFrameCount)
	}
}

// checkRoutes requires one call to reach every serving node of the first host, through its relay if that serves too.
func (n *hostNetwork) checkRoutes(kind Kind) {
	n.t.Helper()
	n.runCalls(kind, n.names[:], hostCallInterval)
	n.hostMutex.Lock()
	defer n.hostMutex.Unlock()
	host := &n.hosts[0]
	for nodePort := 1; nodePort <= hostNodeCount; nodePort++ {
		expected := host.relayPorts[nodePort]
		if expected == 0 || host.states[expected] != portServing {
			expected = nodePort
		}
		if actual := host.lastEntryPorts[nodePort]; actual != expected && host.states[nodePort] == portServing {
			n.t.Errorf("node %d was reached through port %d, expected %d", nodePort, actual, expected)
		}
	}
}
